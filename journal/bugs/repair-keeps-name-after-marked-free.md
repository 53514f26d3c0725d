# A repair left a file under its name although its blocks had been free

Fixed. Found by the review of c8361e0.

**How it showed.** The array brought back old region records. A host zeroed the blocks that they called free, and the repair
marked them used again, with 8 MiB of the image zeroed.

**Cause.** `marked_free` was taken for a danger to come, and not for a loss that may have happened.

**Fix.** A file is set aside if it has data in a block that an intact region record calls free, once its owner's journal is
applied.

**Test.** `EachDamage.IsFoundAndRepaired/MarkedFree`, which had asked that the file keep its name.

**Cost.** Files are set aside that may have lost nothing. The repair reads the region table twice.

**Attacks.** The first case was run again, and is gone. 28 repairs after hosts were killed under load, with both kinds
of fencing and some power cuts, set no sound file aside.
