# B1621: a sound host loses its seats if no keeper can reach it for long

Status: limit.

## How it showed
Found by a model that reviewed the judges, as the cost of [B730](b730-hosts-that-answer-only-probers.md)'s fix. Keepers that are all cut off from many hosts move those hosts' seats after 21 minutes, though a keeper's own trouble is to count against nobody (P33).

## Why it is a limit
The keepers see the same whether their network is broken, or those hosts have deleted their slots and answer only other hosts' pings. In the second case the slots must be rebuilt within 30 minutes (P4), so both promises cannot hold for longer.
The host has no offence recorded, and keeps each shelf until it has challenged a successor.

## Tests
`TestKeepersThatAreCutOffFromMostHostsForHoursBanNobodyAndLoseNothing` in `internal/keeper`.
