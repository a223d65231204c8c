# B5203: `put` took the client's own `.marks` file for data, and failed a mirror of the config's folder

Status: fixed.

## How it showed
A model that tried to break the fix of [B55](b55-the-admins-word.md) found it, and that fix caused it. With the config inside the folder, a mirror that took over a second failed with "changed during the mirror".
A shorter one stored the file for good (P23). An earlier release could store a `.keepers` file that first appeared during the run.

## Cause
The list of a config's files lacked the new one. And they were known by their inodes at the start, but the client makes and replaces them as it runs.

## Fix
A walk also knows them, and their temporary files, by folder and name.

## Tests
`TestTheFilesBesideAConfigAreNotStoredWithItsFolder` in `e2e`.
