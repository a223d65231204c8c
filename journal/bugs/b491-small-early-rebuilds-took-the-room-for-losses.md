# B491: early rebuilds of small shelves took the room that is kept for losses

Status: fixed.

## How it showed
Found by a model that tested fixes, from a cost that [B412](b412-short-outages-filled-the-hosts-with-trash.md) names. On real processes, 12 hosts of 20 MiB held shelves of 256 KiB, at 2 of 4.
Three at a time were frozen for half a grace or a little less, again and again, and then one host was killed. At a deadline of 24 s, 2 slots were still lost after two deadlines. At one of 72 s, 30 were after 1.2 deadlines (P4).

## Cause
The planner took a host's room from its last ping, less the moves that were under way. A move that had ended since that ping was counted by neither, and a host can finish many small shelves in a beat.

## Fix
Moves that have ended count too, until a status comes that is newer than the host's last move (`released` in `planner/planner.go`). The two cases then healed in 5 s and 13 s.
With three keepers, the first case still left a slot lost, since each counts only its own moves. So each takes the others to have made as many. That case then healed in 5 s and 6 s, in two runs.

## Cost
A host that is nearly full may wait a beat for its next early rebuild. The rule is still an estimate: each keeper may give a host one shelf on the same status, and takes every move to be as large as the shelf in hand. Only the host could make it exact, as it does for uploads.

## Tests
`TestEarlyRebuildsCountUntilTheirHostHasReportedItsRoom` in `keeper/repair/planner`.

## Attacked
Not yet by anyone else.
