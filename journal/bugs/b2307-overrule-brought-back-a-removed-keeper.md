# B2307: `keeper announce --overrule` brought back a keeper that its own folder had removed

Status: fixed.

## How it showed
A model that tested the fix of [B2300](b2300-overrule-lost-the-catalog.md) found it (P72). A network had gone from one member to three. An older copy of the admin's folder removed the first keeper with `--offline`, and then overruled. The removed key was in the new set, and got a session. No release had this bug.

## Cause
That fix keeps members that the folder does not know, and it looked only at the folder's present keepers.

## Fix
A key in any of the folder's earlier sets is never added again. If only that keeper had the catalog's last writes, they are lost, as with any removal.
Unknown members of a change that has ended still stay, since a set does not show that it has.

## Tests
`TestOverrulingBringsBackNoKeeperThatTheFolderRemoved` in `internal/app/cli`.
