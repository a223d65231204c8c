# B124: a slow, honest host is declared gone when a few of its pings fail

Status: partly fixed.

## How it showed
Seed 41005 of `drill promises` broke `not-robbed` (P8, P33) at 7465592, on an overloaded machine: a host that had answered late for half a minute was declared gone.
The logs do not say by which rule, so it is not known that this bug was the cause. The search found it on fake time. A host that answers each ping 3½ minutes late is gone within
the hour if one ping in 50 is refused, or lost. With none failing it keeps its seats.

## Cause
1. *Refused.* Once any ping has failed, the whole wait counted as downtime, even if an earlier ping was then answered (`judge/downtime.go`). This came with the fix of
   [B32](b32-mostly-down.md): without that rule the host stays.
2. *Lost.* Only the oldest open ping is given a whole grace. Later ones are given up long before a slow host answers them (`members/pings.go`), so we infer that the loss of the
   oldest leaves a grace with no answer. This shows without B32's rule too.

## Fix
For 1, a silence stays in a host's balance only if the host then answers promptly, as one that has restarted or been woken does. A late answer shows a slow host, whatever became of other pings.
For 2 nothing was tried. A second ping could be kept for the whole grace.

## Cost
A host that is mostly down, and also answers every ping late when it is up, is not found by its balance. That was already [open](b32-mostly-down.md) for one that refuses no ping.

## Tests
`TestASlowHostIsNotGoneWhenAFewOfItsPingsFail` in `internal/keeper`. Its refused pings failed before the fix, and its lost ones are an expected failure.

## Known issue
An honest host that takes minutes to answer can be declared gone if a few of its keeper's pings are also lost. Its shelves are then rebuilt elsewhere.
No file is harmed, and the host is not banned. If `status` keeps showing a running host as slow and then gone, have its volunteer look at the link.
