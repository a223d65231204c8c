# B5150: `get --name` can mix two versions, with exit 0, in a folder that was moved or that an earlier release restored

Status: open. Effect: wrong answer.

## How it showed
A model that tested the fix of [B5026](b5026-a-restore-mixed-two-states.md) restored version 2, moved its `db` to another parent, and restored version 1 into that. `db` then had the logs of both, and the exit was 0 (P15).
The same happens in a folder that was filled by an earlier release, or by a copy that drops extended attributes.

## Cause
A restore knows another version's files only by the record that the earlier restore left with its target folder. With no record, every file counts as the user's own.

No fix has been tried. To refuse every file that the version lacks would also refuse a folder with the user's own files. To look for each in all other versions costs a listing for each version.

## Tests
Expected failure: `TestARestoreRefusesAnotherVersionThatHasNoRecord` in `internal/keeper/tests/names`.

## Known issue
Restore a database into an empty folder, unless this release restored that same folder, where it is now.
