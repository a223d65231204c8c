# B130: a lost seat stays empty while the only free hosts have strays for a slow holder

Status: open.

## How it showed
In the simulator, a swarm of 16 hosts had churn, slow hosts and a restored catalog. Every host that could have taken a lost seat kept a stray shelf of the
same group, and the seats of those strays were on slow hosts. The seat stayed empty for 25 minutes after the recovery scan, until those hosts were quick again, and the run broke `repaired`.
That was seed 147, on a draft of the fix for [B11](b11-repairs-waited-for-the-scan.md). The test below shows it with no recovery.

## Cause
A host keeps one shelf of a group, so it must hand its stray over first. For that the seat's holder must prove its shelf to the keeper, and then to the stray's host.
Both wait far less than the grace that a slow holder is otherwise allowed.

## What was tried
We gave the keeper's proof the whole grace. The handover then failed at the host's own limit. That limit stays, since the stray is `busy` during a handover, and it
bounds how long a stolen keeper's key can keep a shelf from its readers.

## Cost
None.

## Tests
Expected failure: `TestASlowSuccessorHoldsUpNoRepair` in `internal/keeper`.

## Known issue
In a small swarm, a lost seat can stay empty past the deadline if every host that could take it still keeps an old shelf of that group, whose new holder is slow.
`status` warns of the old loss, and the alert RepairAwaitsHandover fires. Add a host.
