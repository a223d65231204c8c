# B2012: after a lost catalog, a host that has been slow can lose a seat whose shelf it has

Status: open. Effect: repair.

## How it showed
Simulator seed 169 broke `not-robbed` (P8). The group was recovered without that host, which joined 13 s later. Five minutes after that its seat was still vacant, and went to another.

## Cause
Not traced. The run also has a second copy of the keepers, and a stolen key.

## Fix
None was tried.

## Tests
Its plan is in `.ci/known-failures`.
