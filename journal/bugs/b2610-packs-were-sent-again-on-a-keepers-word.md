# B2610: on a slow link, `put --name` sends unchanged files again if only the keeper cannot reach one of their hosts

Status: fixed.

## How it showed
A model that tested the fix of [B1522](b1522-unchanged-files-were-charged-again.md) cut one host off from the keeper, but not from the client. `verify --name` passed.
Yet `put --name --timeout 20s` of 100 unchanged files waited 10 s, sent them again and doubled the quota used (P26, P175). 0.1.0 does not.

## Cause
That fix took the keepers' `repairing` for final, so the pack was never proved.

## Fix
A first fix gave such a pack five seconds to be proved, which a slow link did not allow. Now no file that can be read is sent again: see B1522.

## Cost
While the keepers say that it lacks slots, the file is exit 5, though all of its hosts may answer the client.

## Test
`TestAPackIsNotSentAgainForAHostThatOnlyTheKeeperCannotReach` in `internal/keeper/tests/names`.
