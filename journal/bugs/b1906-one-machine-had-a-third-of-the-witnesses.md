# B1906: the loss of one machine with many hosts stopped all names

Status: fixed.

## How it showed
A model that tested the core found it on real processes. At 8 of 24, 28 machines had one host each, and one had 20. That one died, and took 19 of the 47 witnesses with it.

## Cause
The list preferred different machines, but was always filled up.

## Fix
It ends where it could no longer lose any two machines, or failing that one. It is never cut so short that it could not lose n−k hosts.

## Cost
In a shorter list the quorums share fewer hosts, so fewer of them may lie or have old disks.

## Tests
`TestTheWitnessesOutlastAMachineWithManyHosts` in `keeper/view`.
