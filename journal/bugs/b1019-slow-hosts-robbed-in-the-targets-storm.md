# B1019: slow hosts lost shelves in a storm of 40,000 hosts

Status: open. Effect: repair.

## How it showed
2,000 of 40,000 hosts froze, and one in a hundred of the others took 7 s over every answer. The hosts' machines had no processor to spare.
While 1.2 million shelves healed, 783 were moved from hosts that had never left. 599 were those of one slow host, which was dismissed for three failed reads.
The logs of 27 keepers had 77 offences. No file was at risk.

Each of [two storms on 60 machines](../latency-in-a-storm.md#the-answer) also took a shelf from one honest host. One was slow, and failed a keeper's read. The other's proof waited for a saturated disk, where proofs do not go first.

## Cause
Not traced, as most of the logs were not kept. A keeper's budget of calls was often full, and it then ends calls that are over a beat old. Read probes draw on that budget,
and one that it ends counts as a read that the host failed. So the keeper may have caused these failures itself.
[B1018](b1018-long-polls-kept-their-half.md) has since left the budget more room, but the storm was not run again.

To excuse such reads would need care: the budget is meant to end the calls of hosts that stall them.

## Known issue
In a storm, a host that takes over five seconds to answer, or whose disk is saturated, may lose shelves, or be dismissed for a day. No file is at risk.
