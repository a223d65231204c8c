# B1810: one needless `--restored` ended `not_found` for good

Status: fixed.

## How it showed
A model that read the guides found that only a sentence in the runbook kept an admin from giving the flag to one keeper that rejoins others.

## Cause
A keeper declared the catalog lost as soon as it had a session, whoever's catalog that was.

## Fix
If other keepers are at work on a catalog that was never lost and waits for nothing, the keeper exits 2 and says why. While they are still waiting after a restart of all, the flag is believed, since their disks may be from the backup too.

## Tests
`TestANeedlessRestoreIsRefused` in `e2e`.
