# B124: a slow, honest host was declared gone when a few of its pings failed

Status: fixed.

## How it showed
Found while a failed seed of `drill promises` was being traced.
Seed 41005 of `drill promises` broke `not-robbed` (P8, P33) at 7465592, on an overloaded machine: a host that had answered late for half a minute was declared gone.
The logs do not say by which rule, so it is not known that this bug was the cause. The search found it on fake time. A host that answers each ping 3½ minutes late is gone within
the hour if one ping in 50 is refused, or lost. With none failing it keeps its seats.

## Cause
1. *Refused.* Once any ping has failed, the whole wait counted as downtime, even if an earlier ping was then answered (`judge/downtime.go`). This came with the fix of
   [B32](b32-mostly-down.md): without that rule the host stays.
2. *Lost.* Only the oldest open ping was given a whole grace. Later ones were given up long before a slow host answered them, so the loss of the oldest left a grace with no answer.

## Fix
For 1, a silence stays in a host's balance only if the host then answers promptly, as one that has restarted or been woken does. A late answer shows a slow host, whatever became of other pings.
For 2, one ping in each eighth of a grace stays open for the whole grace (`members/pings.go`). A slow host is then heard about every 40 seconds, and is silent for a grace only if seven of those pings in a row fail.
When it first turns slow, it has only those that are sent early enough to be answered within the grace: three, at 3½ minutes.

## Cost
A host that accepts pings and answers none has up to 11 open, not 4.

## Tests
`TestASlowHostIsNotGoneWhenAFewOfItsPingsFail` in `internal/keeper/tests/long`. Both of its cases failed before their fixes.

## Attacked
A model that tested repair, and wrote none of the code, saw the test fail with each half of the fix taken out. Hosts whose links came and went, and so answered late, were not declared gone for silence, but see [B241](b241-outages-count-as-failed-reads.md).
Seed 41005 was not run again, and no host that is always late was run as a process.
