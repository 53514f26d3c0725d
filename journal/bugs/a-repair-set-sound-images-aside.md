# A repair set sound images aside (D7)

Tests of the repair found it. A dead writer's slot was destroyed, and it had written no journal page, or had begun in the middle of its ring.

**Cause.** The repair could not tell a life that wrote nothing from one whose pages were wiped.

**Fix.** Hosts fill their rings with empty pages. If every place still has a page, nothing was wiped. That is not believed beside a slot from a backup. A ring that is not filled yet still proves nothing.

**Test.** `test_a_sound_image_keeps_its_name_after_a_restart`, and its neighbours.

**Cost.** The writes that fill each journal, and their room on a thin array.
