# B1901: revoking a third of the hosts at once stopped names and S3 for good

Status: fixed.

## How it showed
A model that tested the admin's tools found it on real processes. Five hosts of 15 were revoked in one command. Only `end-wait --yes` brought names back, and that made the catalog count as lost.

## Cause
The list of [witnesses](../witnesses-of-each-write.md) changes only while a quorum of it answers, and keepers did not call a revoked host.

## Fix
A revoked witness is still asked, and told, until it has been replaced. That takes a moment. To replace it before the revocation would delay that.
Revoked hosts that refuse to answer are like any that have gone at once ([B1582](b1582-stores-wait-once-most-witnesses-are-gone.md)).

## Tests
`TestRevokingMostWitnessesAtOnceEndsNeitherNamesNorNotFound` in `internal/keeper/tests/witnesses`.
