# B5531: `keeper members 1` made a dead keeper the only member, as `keeper remove` had advised

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes (P28, P262). The first of three members was gone. `keeper remove` refused, and advised fewer members. `keeper members 1` exited 0, and stores stopped.
To go back to three did not help, since the dead keeper was then the whole of a former list.

## Cause
The earliest keepers stay, and nothing checked that they answer. The advice did not look at which keeper was to be removed.

## Fix
A change to fewer members is refused while most of those that would stay do not answer (`CheckFewerMembers`). `--offline` goes on. For the first keeper, `keeper remove` advises only `keeper add`.
A change to more is not refused, since starting the new keepers mends it. Nor is a removal, which may be of a stolen key.

## Cost
To go to one member while that one is down now takes `--offline`. The test below and the check's story of members do just that, and have gained the flag.

## Tests
`TestThreeMembersBecomeTheOneThatWasAway` in `e2e`.
