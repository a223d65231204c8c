# B2640: with no keeper, `ls` is slower than in release 0.1.0, and fails under a short `--timeout`

Status: open. Effect: requests. Not reproduced.

## How it showed
A model that ran [the last check](../the-last-check.md) saw the scenario `names` end as incomplete, on seeds 180029 and 180050, on an overloaded machine.
With no keeper, all six runs of `ls --timeout 5s` exited 4, so P101 had no case to judge. Reads of `NAME@N` took two seconds at most. The error names only the keepers, and not the search that ran out of time.

It then listed a name of three versions on 20 hosts at 4 of 12, with the only keeper killed and `--timeout 30s`. The two programs ran side by side on that machine, twice each, and each exited 0 with the warning.

| program | time | processor time of `ls` |
|---|---|---|
| 779d6422, release 0.1.0 | 3.3 s | 0.3 s |
| e2e3c82a | 5.1 s | 2.5 s |

Seed 1 of that scenario later ended so in three runs of three, on three cores of a busy machine: once with ba470c3f, and twice with the change to gaps.
No test shows it yet, and it was not measured on a quiet machine.

## Cause
From reading: `Name.Highest` asks the hosts for every number at which a name may have been resumed, and `resumesAbove` gives 4,294 of them. If the time runs out meanwhile, it drops the highest version that it has found.
No new resume takes such a number, but the look-ups stay: ba470c3f drew among them all while any node ran 0.1.0, and otherwise for one first resume in 3,900.
No fix was tried.

## Known issue
With no keeper, give `ls` a longer `--timeout`, or ask for `NAME@N`.
