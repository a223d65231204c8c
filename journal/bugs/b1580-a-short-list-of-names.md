# B1580: the list of names was short during a recovery (C5)

Status: fixed.

## How it showed
Found by a model that read the guides.

## Cause
The list did not consider unheard hosts.

## Fix
Until `end-wait`, while k or more hosts are unheard, the names that were found come with an error.

## Tests
`TestAListOfNamesIsAnErrorWhileHostsMayHaveOthers` in `internal/keeper/tests/names`.
