# B1163: hosts that were down hid that a keeper was cut off from others

Status: fixed.

## How it showed
Found by the simulator: seed 22244 broke `not-robbed` (P33). The only keeper was cut off from eleven hosts of fifteen, and five hosts were mostly down. It declared ten gone at once, and sound ones lost seats.

## Cause
A keeper stops its clock when hosts that only other hosts reach have over a third of the seats. The seats of hosts that were really down counted among the rest, so the clock ran whenever those were down.

## Fix
A host that only other hosts reach is not declared gone while such hosts have over a third of the seats that are not down (`doubtsItself` in `keeper/members/standing.go`).
The clock still runs then, so that dead hosts are given up. To stop it by that measure would let liars with a sixth of the seats stop all repair once half of the hosts had died.

## Cost
Hosts that answer only probers ([B730](b730-hosts-that-answer-only-probers.md)) can put off their own verdict during a large loss. A shelf whose proof is overdue is replaced all the same.

## Tests
`TestHostsThatAreDownDoNotHideThatAKeeperIsCutOffFromOthers` in `internal/keeper/tests/members`.
