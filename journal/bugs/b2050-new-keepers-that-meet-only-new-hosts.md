# B2050: if new keepers start empty and meet only new hosts while the old ones still run, the old ones deny new files

Status: open. Effect: wrong answer.

## How it showed
A model that checked the argument of [B21](b21-second-catalog.md) showed it on fake time (P16). The only keeper was cut off with all its hosts, and replaced. Nobody ran `end-wait`.

## Cause
An empty catalog under a later set waits only a grace for word of a rival ([B1903](b1903-new-keepers-overlooked-the-old.md)), and then takes stores.

B21 called that a limit, since the new keepers must store again some day. But their set shows that keepers were removed, so they could wait for `end-wait`, as P28 allows after a lost catalog.
That would cost one command in a network whose keepers were replaced before its first start. It has not been tried.

## Tests
Expected failure: `TestNewKeepersThatMeetOnlyNewHostsHaveNoFileDenied` in `internal/keeper`.

## What to do
Make sure that a keeper is stopped before you replace it. Nothing is deleted.
