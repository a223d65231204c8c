# B1019: slow hosts lost shelves in a storm of 40,000 hosts

Status: fixed.

## How it showed
2,000 of 40,000 hosts froze, and one in a hundred of the others took 7 s over every answer. The hosts' machines had no processor to spare.
While 1.2 million shelves healed, 783 were moved from hosts that had never left. 599 were those of one slow host, which was dismissed for three failed reads.
The logs of 27 keepers had 77 offences. No file was at risk.

Each of [two storms on 60 machines](../latency-in-a-storm.md#the-answer) also took a shelf from one honest host. One was slow, and failed a keeper's read. The other's proof waited for a saturated disk.
Neither was traced to the cause below.

## Cause
A keeper's budget of calls was often full, and it then ends calls that are over a beat old. Its own read probes drew on that budget, so it ended each read of a host that took 7 s,
and then counted it as one that the host had failed. One keeper and eight hosts show the same, if the budget has five places.

## Fix
A keeper's read probes wait for a place of their own, and nothing ends them but their time limit. A host that stalls one holds a place that its check held already.
The budget is also [in parts](../a-keepers-calls-at-the-target.md#the-budget-of-calls), so that moves cannot crowd out pings and challenges. The same storm then took no seat, and recorded no offence.

## Tests
`TestAFullBudgetOfCallsCostsASlowHostNoSeatOrPing` in `internal/keeper/tests/proofs`.
