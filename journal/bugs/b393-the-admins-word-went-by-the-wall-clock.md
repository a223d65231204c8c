# B393: under a clock that was ahead, `end-wait` also gave up hosts that were lost later

Status: fixed.

## How it showed
Found by reading B262's fix, and shown on real processes by another model, with a build whose clock could be put ten minutes ahead. The admin ran `end-wait` under that clock, with every host up, and the clock was put right.
Five of six hosts then died, and five new keys came. They were given a whole file, which B44's fix is there to prevent (P74). With a right clock the store was refused.

## Cause
A host counted as given up if the date of its loss was before the date of the admin's word.

## Fix
No date is used. `end-wait` marks the record of each holder that is away (`recovery/endwait.go`), and the host's keeper clears the mark once it is back (`members/standing.go`).

## Cost
One write for each such host. The mark replaces a field of the generation's record, so an `end-wait` from before this fix must be run again. A host that died within the last two beats is not yet away.

## Tests
`TestTheAdminGivesUpTheHostsThatAreAwayWhateverTheClocksSay` in `keeper/recovery` fails without the fix, and `TestStoresWaitAgainForHostsThatWereGivenUpAndCameBack` in `internal/keeper` if the mark is not cleared.
With the fix, the first case refused the store, and took it after another `end-wait`.

## Attacked
By another model, on real processes, with right clocks. `end-wait` was run while five of six hosts were paused, while they were gone, just after one of three keepers died, and just after a lone keeper restarted.
All hosts were then up, five died, and five new keys came. Each time the store was refused, and taken after another `end-wait`.
