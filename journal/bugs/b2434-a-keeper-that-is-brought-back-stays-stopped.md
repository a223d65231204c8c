# B2434: a removed keeper that still runs must be restarted if `--overrule` brings it back

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes, in two runs of two. The overrule exited 0. That keeper was the only member, so there was no quorum until it was restarted.

## Cause
A keeper that has stopped its work asks only once whether it could run under the newest set (`Keeper.Run`).

## Fix
It goes on asking, and starts again by itself once it can follow the newest set.
Such an overrule may be a mistake, and the keeper now takes the catalog over at once. So this waited for [B2300](b2300-overrule-lost-the-catalog.md): an overrule that would undo it and lose the catalog is refused.

## Tests
`TestARemovedKeeperThatStillRunsWorksOnceASetBringsItBack` in `internal/keeper/tests/keys`. Its rig makes no keeper again, so the test now wants the error on which the command does that, and then does it.

On real processes the keeper started again by itself, stores worked, and the overrule that would have undone it was refused.
