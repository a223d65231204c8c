# B770: a gone host that came back behind one broken link stayed gone, and `stat` called readable files lost

Status: fixed.

## How it showed
Found by a model that tested the core, on real processes with three keepers. A holder was off for over a grace. When it started again, its link to the keeper that looked after it was down. All other nodes reached it.
It stayed `gone`. Where it had one of a file's last k slots, 11 and 4 of 18 files were unrepaired after two deadlines, and `stat` called them `lost`, though `get` returned them (P4, P25, P28, P38).
With no spare host, all 18 files stayed short of a slot, and stores were refused.

## Cause
Only a good or leaving host was probed, and passed to a keeper that reaches it. A gone host that has seats is good again only when its own keeper has checked its proofs, and its join changes nothing.

## Fix
Every half grace, a keeper asks two other keepers to ping those of its gone hosts that are silent and still have seats (`startGoneProbes`, in `members/probes.go`). A host that they reach is passed on, if its own keeper
does not hear from it in the next half grace. It stays gone until it has proved its shelves to the new keeper. The limit on changes of keeper is that of a good host ([B320](b320-cut-off-from-a-new-keeper.md)), and a dismissed host is not probed.

The host's join is not used as the sign, since it may go to its own keeper if the link is broken in one direction only.

## Cost
Two more pings every half grace for each gone host, until its seats have moved. No message has changed. A keeper of the previous release answers these probes, but does not ask for them.

Such a host is passed on within about a grace of its return, and counts as gone until then. It can take a deadline if it had just been passed to its keeper. The probe waits two beats, so it misses a host that is slower than that.

## Tests
`TestAGoneHostThatReturnsBehindABrokenLinkIsGoodAgain` in `internal/keeper/tests/keepers` fails without the fix. On real processes, once each: all 18 files were whole 15 s after the return of a host with one of their last k slots, of a deadline of 48.
With no spare host it took 12 s, or 19 s if the host came back with an empty disk, and stores were taken.

## Attacked
By a model that wrote none of the fix, on real processes, with no spare host. Nothing was found. All 18 files were whole 14 to 21 s after the host's return, of a deadline of 48, in each of these (one run each):

- The host came back at a new address.
- Its keeper's calls to it were dropped, and its own calls arrived. That keeper was cut off from a second keeper too.
- Only its keeper's packets of over 600 bytes were dropped.
- It came back with an empty disk, and only one keeper of five reached it. `stat` did not call all files `whole` before their slots were back.
- Three hosts of six came back, all cut off from one keeper.
- There were only two keepers.
- Both other keepers were of the previous release.

Lying hosts, a stolen key and thousands of gone hosts were not tried.
