# B2403: `get --list` of what `verify --json --name` printed wrote a pack under a file's path

Status: fixed.

## How it showed
A model that tested names suspected it, and we saw it on real processes: a file of 100 kB came back with 200 kB, and was reported as restored.

## Cause
`verify --name` has a line for each stored file, under the first path that needs it. That may be a pack, or one part of an upload.

## Fix
Such a line has `"verify_only": true`, which `verify --list` passes on. So does `get --json`, since a model that tested the fix got the pack by retrying that report. `get --list` refuses it, and says to use `get --name`. Release 0.1.0 neither prints nor heeds the field.

## Test
`TestAListFromVerifyGivesNoFileTheBytesOfItsPack` in `e2e`.
