# B4011: a starved drill dates repairs late, and then blames `status`

Status: fixed.

## How it showed
`drill promises --hosts 32 --k 4 --n 12 --seed 9400102` broke `counted` and `warned` at 5007672d, on three cores. At 79.6 s `status` counted no lost slot, and the judge held that 389 of a dead host's were still lost.

## Cause
`status` was right. The keepers' logs show all 23 of that host's shelves moved by 77.9 s, and the two that the verdict names by 73.7 s.
But the drill's timers were 4.1 s late, and its sweeps of those two successors' disks took 11 and 13 s. The judge dates a rebuilt slot from the end of the sweep that found it (`useful` in `verdict/repairs.go`).

Seed 9400107 showed the same on four cores. The shelf that its verdict names had moved 8 s before the report, during a sweep that took 16 s.

## Fix
For `counted` and `warned`, a slot is lost only until the sweep that found it began. `repaired` still goes by that sweep's end.

## Tests
`TestASlotThatASlowSweepFoundMayHaveComeBeforeAReport` in `internal/drill/verdict`, which was the expected failure. The two seeds were not run again on starved cores.
