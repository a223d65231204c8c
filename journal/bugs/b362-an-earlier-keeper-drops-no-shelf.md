# B362: a keeper of the earlier version could not have a shelf handed over, so `host leave` never ended

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. On real processes, with versions mixed at random, `host leave` made no progress in three runs of six. It repeats by storing files, taking the keeper
back to 6f841ff as the runbook allows, and having a host leave. The keeper logged `shelf dropped` at every inventory, and the shelves stayed. With the keeper left as it was, the host left. That breaks P75.

## Cause
Labels have gained the date on which their host joined. A drop or a purge repeats the shelf's label, and the earlier version leaves out the field that it does not know. The host took that for another label, and had nothing to drop.

## Fix
A host compares the labels without that date (`Label.Same` in `format/group`).

## Cost
None.

## Tests
`TestAnEarlierVersionCanNameALabelThatHasAJoinDate` in `host`.

## Attacked
By a model that wrote none of the fix, on real processes. In one run under load, three hosts left while the keeper was killed in mid-move and came back as 6f841ff, as this version, and as 6f841ff again. Every file was whole afterwards. A purge by the earlier version was not run.
