# An unmount with a path down left writes for the name's next owner to let in

Found by listing what counts as proof. A spare that reached only the other portal mounted, and the writes landed.

**Cause.** A slot that was left was taken to have nothing on its way. But a host only removes the key of a dead path, which does not end its session.

**Fix.** Such a host enters itself among the former hosts before it leaves. The cost: the next machine must reach all its portals.

**Test.** `follows_an_unmount_with_a_path_down` in `tests/storage/test_taking_a_name.py`.
