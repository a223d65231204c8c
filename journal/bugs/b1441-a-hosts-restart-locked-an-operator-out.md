# B1441: one host's restart locked an operator out

Status: fixed.

## How it showed
A model that tested the keepers found it (P28). One of just n hosts was down for 20 s while large files were offered. The operator was then refused for over 100 s, and `status` said that stores were taken.

## Cause
An operator was charged for a wasted group before its shelves were made, and nothing gave that back when a host failed to make one.

## Fix
It is charged only with a ticket. To bound the records that failed tries leave, no group is tried for a beat on a host that has refused and could not be replaced.

## Cost
Stores that need that host resume up to a beat later.

## Tests
`TestAnOperatorIsNotChargedForGroupsThatAHostFailedToOpen` in `keeper/tests/store` fails without the fix.
