# B2432: a copy of the admin's folder can give no order once all the keepers that it knows are gone

Status: open. Effect: requests.

## How it showed
A model that tested the admin's tools found it on real processes, in two runs of two (P78, P264). A network had gone from one keeper to three, and the first had been removed.
From a copy made before that, `keeper announce --overrule` and `operator revoke` exited 4.

## Cause
The admin's commands call only the folder's keepers. They do not ask its hosts for others, and no flag names one.

## Why it is open
It was found late, and no fix has been tried. The overrule would also make the dead keeper the only member, so to reach the others is not enough.

## Tests
Expected failure: `TestAnOldFolderCanOverruleThoughAllItsKeepersAreGone` in `e2e`.

## Known issue
Back up `network` after each change of keepers.
