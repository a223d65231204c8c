# B5124: after a lost catalog, files that had ended raised the alert for unreadable ones

Status: fixed.

## How it showed
A model that tested the admin's tools restored the keepers after a temporary file had ended. `status` counted the file apart, as P402 says.
But the metrics had `files_unreadable` 1 and lost slots, which page the admin, and the dashboard was red. That could last for a term.

## Cause
`status` left out the groups that only look lost. The overview, which feeds the metrics and the dashboard, did not.

## Fix
Both use `overview.OnlyLooksLost`.

## Tests
`TestAGroupThatOnlyLooksLostRaisesNoAlert`.
