# B1440: one full host stopped all stores in a network of few machines

Status: fixed.

## How it showed
A model that checked a record of requests found it (P28). At 2 of 6, five machines had two hosts each. A sixth joined with little space. Once that was full, every store was `busy`.

## Cause
The limits on machines and regions were as tight as all hosts allowed, full ones included, and a draw never loosened them.

## Fix
If the hosts that answer, have room and do not fail stores cannot fill a group, the limits are loosened until they can (`Limits.LeastThatFill`). No machine gets over n−k seats that way.
Load and an operator's word loosen nothing. `status` warns of the limits that are in force.

## Cost
Such groups are less widely spread. Seats on one machine move apart when there is room again, and those in one region do not.

## Tests
`TestAFullHostThatEveryGroupWouldNeedStopsNoStore` in `keeper/tests/store` fails without the fix. `TestFullHostsLetNoMachineTakeAFileWithIt` guards the bound.
