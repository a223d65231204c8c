# B1015: at the start of a storm every keeper sent every host an order

Status: fixed.

## How it showed
2,000 of 40,000 hosts froze. When their grace ended, 31 keepers had 716,000 moves under way, for 76,000 places. Each keeper's budget of 3,072 calls had 46,000 waiting,
pings among them. So 36,500 honest hosts counted as silent or slow, stores stopped, and keepers reached 5.4 GiB. Five minutes later it began again, and the run was ended.

## Cause
Keepers take turns at a host that has just come free, but all may use one that has been idle. Before a storm every host has, and each keeper had about as many needs as there are hosts.
The hosts' refusals would have limited the moves, but a keeper sent all its orders before it had read one. An order that the budget ended was then blamed on its host.

## Fix
A keeper awaits at most 256 orders. One counts only for a beat, so hosts that stall them still leave 31 keepers 1,600 orders a second, which is twice what that storm needs.

## Tests
`TestAKeeperAwaitsAFewOrdersAtATimeButOnlyForABeat` in `internal/keeper/repair`.
