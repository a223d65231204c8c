# B2250: the judge wanted keepers to stop trying, where only liars were left to try

Status: fixed.

**Found by** fresh seeds of the simulator: 14 of the 1,500 from 170001 broke `settled` with "shelves were still moving". Those that were read had the fault `league-no-spare`.

**Cause.** The judge, and not the product. Keepers rightly try a missing slot for ever, and a liar may sit on each try for 15 minutes, so some move is always under way.
At 779d6422 `settled` was not judged at all in a network that was short of honest hosts. [B2020](b2020-the-judges-excused-too-much.md) narrowed that to a slot with no honest host to go to, and missed three forms of it:
- The liar makes the slot and never says that it has finished. The judge saw the slot on its disk, and called the file whole (seeds 170029, 170075, 170078, 170288).
- The file has fewer than k slots, so no host can make the others (170074).
- The file was listed from its shelves, and never acknowledged (170168).

**Fix.** `mustKeepTryingLiars` covers those. It is still far stricter than at 779d6422, and like that needs a network that is short of honest hosts. The slot that is missing must now be the very one that has no host.

**Test.** `TestMovesMayGoOnOnlyWhereLiarsAloneAreLeftToTry`, which also has five cases that must stay violations.

**A like mistake in `kept`** (seed 170304). A host handed a stray over to make way for a vacant seat, and then rebuilt only holes, since too few sources answered.
The judge knew that a host had made way only by its new slots. A new shelf at another index now counts too.
