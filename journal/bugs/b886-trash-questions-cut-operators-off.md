# B886: hosts' questions about their trash cut operators off

Status: fixed.

## How it showed
A real server that was asked at the rate of 40,000 hosts finished none of an operator's calls once it was full.

## Cause
A host with any trash asked every keeper once a grace, and left each connection open for a minute. A full server closed a connection of the address that had most, even during a call.

## Fix
A host asks only when a shelf may have to go, and hangs up. A full server closes idle connections first. [Costs at the target](../costs-at-the-target.md) has the options and figures.

## Tests
`TestIdleConnectionsOfManyAddressesCutNoCallOff` in `internal/rpc`, and `TestAHostWithRoomAsksAboutItsTrashOnlyWhenTheWeekIsOver` in `internal/host`.
