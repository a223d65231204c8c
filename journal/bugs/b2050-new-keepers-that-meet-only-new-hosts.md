# B2050: keepers that 0.1.0's commands replaced can deny new files, if they still run and no old host reaches the new ones

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that checked the argument of [B21](b21-second-catalog.md) showed it on fake time (P16). The only keeper was cut off with all its hosts, and replaced. Nobody ran `end-wait`.

## Cause
An empty catalog under a later set waited only a grace for word of a rival ([B1903](b1903-new-keepers-overlooked-the-old.md)), and then took stores.

## Fix
It fears a rival if its set has any former members (`Set.LeavesQuorum`). It then waits for a host's tally, or for `end-wait`.
A set now keeps a list of former members though none of them is left. The wait of a grace is gone.
At first that was only if most of them had been removed. A model that tested it had a file denied on real processes, where an empty copy of the old member's folder passed for that member.

## Cost
A network whose members were changed before its first start needs `end-wait` before its first store.

## Tests
`TestNewKeepersThatMeetOnlyNewHostsHaveNoFileDenied` in `internal/keeper`.

## What is left
A model that wrote none of the fix reopened this. A set that release 0.1.0 signed names no former members, so new keepers under it fear no rival. The test had had such a set until the fix.
Expected failure: `TestNewKeepersUnderASetOfRelease010HaveNoFileDenied`.

## Known issue
Replace keepers with this release's commands, and stop the old ones first.
