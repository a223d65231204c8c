# B2640: with no keeper, `ls` was slower than in release 0.1.0, and failed under a short `--timeout`

Status: fixed.

## How it showed
A model that ran [the last check](../the-last-check.md) saw the scenario `names` end as incomplete, on seeds 180029 and 180050, on an overloaded machine.
With no keeper, all six runs of `ls --timeout 5s` exited 4, so P101 had no case to judge. Reads of `NAME@N` took two seconds at most. The error names only the keepers, and not the search that ran out of time.

It then listed a name of three versions on 20 hosts at 4 of 12, with the only keeper killed and `--timeout 30s`. The two programs ran side by side on that machine, twice each, and each exited 0 with the warning.

| program | time | processor time of `ls` |
|---|---|---|
| 779d6422, release 0.1.0 | 3.3 s | 0.3 s |
| e2e3c82a | 5.1 s | 2.5 s |

Seed 1 of that scenario later ended so in three runs of three, on three cores of a busy machine: once with ba470c3f, and twice with the change to gaps.

## Cause
From reading: `Name.Highest` asks the hosts for every number at which a name may have been resumed, and `resumesAbove` gives 4,294 of them. If the time runs out meanwhile, it drops the highest version that it has found.
No new resume takes such a number, but the look-ups stay: ba470c3f drew among them all while any node ran 0.1.0, and otherwise for one first resume in 3,900.
Each of those searches dialled every keeper by itself, after the look-ups that they share had failed.

`ls` also needs one sweep after another, for the number, the version and each level of its listing. After the first four, a client began only one a second.

## Fix
While the keepers are down, a search for a guessed number asks them only in shared look-ups. A client's first 16 sweeps are not paced. The lasting limit of one a second stays.

These are the calls of `ls --timeout 5s` with no keeper in `names`, at about 400 versions, on cores that were over 90% busy:

| program | seed | result |
|---|---|---|
| 9bc13c75 | 9200028 | None found a version in time |
| shared look-ups alone | 9200128 | All four found the version, and ran out of time in its listing |
| and 16 sweeps | 9200128 | All listed it, and seven took 2.2 to 2.9 s |

The larger burst was not tried alone.

## Tests
`TestKeepersThatAreDownAreNotAskedAgainForEachNumberOfAName` in `internal/client/locate`, which counted 4,272 calls without the fix. The scenario `names` is incomplete if no such `ls` ends in time.
