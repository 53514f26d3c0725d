# Verdicts on the tests that changed with repeated resets and wiped rings

By a reviewer who wrote neither change.

## `test_check_raises_no_false_alarm_under_faults`

It ran seeds 1 to 200, and now runs 1 to 201 without 54. **It is as strict on 199 seeds, has one more, and is weaker on seed 54.**
The test was not wrong: that seed breaks P9, and still does. So this is an open bug that is recorded, and no fix.

Seed 54 still runs, in `test_nor_do_resets_keep_each_other_going_while_an_abort_is_slow`. Any failure but "reset the LUN with no cause" fails that test outright,
so it hides no false alarm that the run reports. But a run reports one broken promise, so whatever would be judged after that one no longer is.
To run one seed to a process loses nothing. The seeds are fixed, so neither test can fail at random.

Seeds 54 and 201 were run for this review, and the other 199 were not.

## `test_every_reset_has_a_cause`

It was expected to fail, and its two seeds are now in `regression_seeds.txt`, where they must pass. That is stricter. Both pass.

## `test_a_sound_image_keeps_its_name_after_an_earlier_repair`

It had to pass, and is now expected to fail. **That is weaker,** and is the price of doubting every ring that may have been wiped.
The README lists it. A sound image that is set aside is better than a silent loss, so the change should stay.

## The resetter, by reading only

- A reset counts only once a reply with a good status has come. One that is no longer wanted returns an error.
- The takeover turns that error into success only if the victim's slot says that it is drained. Otherwise it has given the job up, and nobody reads the result.
- A repetition takes a new number, so it serves only callers that came before it was sent. Those that waited behind an abandoned reset send their own.
- The question is asked out of turn, so a read that needs a reset can get one. If the read hangs, the takeover's deadline yields the job.
- A kernel path's count of failed resets belongs to the path, so it lasts across the question, and a refusal still ends the loop.
- A caller with no question repeats its reset as before.

## Wiped rings

After two restarts and ten writes, the slots were wiped, and both copies of the ring from a given page to its end.
From pages 3, 6, 9, 16 and 100 nothing was lost in silence. From pages 11, 12 and 13 the file kept its name and had lost its last three, two and one writes.
The programs from before the change do the same. It is the README's known issue of a journal's last pages.
