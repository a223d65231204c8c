# B1421: a file at k slots, with one of them on a slow host, was never rebuilt

Status: fixed.

## How it showed
A model that tested repair found it on real processes. Hosts had 1 Gbit/s, and one of a file's last eight had 1 Mbit/s, enough to send its slot in 12 s of a deadline of 60.
After two deadlines no slot had been rebuilt, 149 moves had been given up, and the slow host had sent its slot ten times over (P4).

## Cause
A move's turn, and so its time limit, went by the typical link. Two first moves and their extra moves shared the slow one. Each passed its limit, and its host erased the unfinished slot.
The same limit stopped a rebuild on a host whose own link was slow.

## Fix
- The planner takes the kth fastest link among a group's sources (`planner/lastsources.go`). A turn and a step last as long as that link needs for the shelf, and no more hosts are started than it can serve in a turn.
  If that is one, it serves one first move at a time, whatever the group.
- A move's limit begins again with each sixteenth of the shelf that its host claims (`NoteProgress`). The claim delays no rival, so it need not be checked.

The same case on real processes was whole within 31 s, and no move was given up (one run).

At first the next seat began as soon as the first shelf was finished. It then read the slow host after that had lost its allowance for late proofs, and in one run of 20 the host lost its seat. It now waits for the swap.

## Cost
- A liar can keep a move open for sixteen limits, though other hosts are asked beside it as before.
- Behind such a source, each liar that is drawn costs the seat a step. To ask n−k+1 hosts at once would take that link longer than the deadline if they were honest.
- Keepers do not share a source out among themselves, so each may have one rebuild on it.

## Tests
`TestAFileAtKSlotsIsRebuiltInTimeThoughOneSourceIsSlow` and `TestARebuildThatAdvancesIsNotGivenUp` in `internal/keeper/tests/repair`.
