# B2304: after a change of members a keeper could not go back to 0.1.0

Status: fixed.

## How it showed
A model that tested the admin's tools found it. The old program said to copy `keeper.toml` again, and then refused the copy for its `former_members`.

## Cause
The former members were written to `keeper.toml` as well as to the set, though keepers go by the set.

## Fix
The setting is gone. To go back after a change of members, copy `keeper.toml` as the old program says.

## Tests
`TestAChangeOfMembersLeavesSettingsThatRelease010Reads` in `internal/app/admin`.
