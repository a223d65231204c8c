# B1432: a plain restart ended a name that had needed no resume

Status: fixed.

## How it showed
Found by a model that tested the admin's tools.

## Cause
A head was also believed while etcd had not restarted since its write.

## Fix
One function counts losses, and a head is believed only under its own. Names now need their resume right after `end-wait --yes` or `purge --absent`.

## Tests
`TestAPlainRestartChangesNoAnswer` in `internal/keeper/tests/names`.
