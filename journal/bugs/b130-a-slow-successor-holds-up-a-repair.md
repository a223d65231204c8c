# B130: a lost seat stays empty while the only free hosts have strays for a slow holder

Status: open.

## How it showed
In the simulator, a swarm of 16 hosts had churn, slow hosts and a restored catalog. Every host that could have taken a lost seat kept a stray shelf of the
same group, and the seats of those strays were on slow hosts. The seat stayed empty for over 20 minutes after the recovery scan, until one of those hosts was quick again, and the run broke `repaired`.
That was seed 147 with the faults that [B11](b11-repairs-waited-for-the-scan.md) names, at the commit that added this file. The test below shows it with no recovery.

## Cause
A host keeps one shelf of a group, so it must hand its stray over first. For that the seat's holder must prove its shelf to the keeper, and then to the stray's host.
Both wait far less than the grace that a slow holder is otherwise allowed.
Slow holders also seem to bring such strays about: in an endangered group a silent holder's shelf is rebuilt at once, and is left over when the holder answers. That run had five, for two seats.

## What was tried
We gave the keeper's proof the whole grace. The handover then failed at the host's own limit. That limit stays, since the stray is `busy` during a handover, and it
bounds how long a stolen keeper's key can keep a shelf from its readers.

*Left to try:* rebuild a silent holder's shelf early only if no host already has a stray for that seat.

## Cost
None.

## Tests
Expected failure: `TestASlowSuccessorHoldsUpNoRepair` in `internal/keeper`.

## Known issue
In a small swarm, a lost seat can stay empty past the deadline if every host that could take it still keeps an old shelf of that group, whose new holder is slow.
`status` warns of the old loss, and the alert RepairAwaitsHandover fires. Add a host.
