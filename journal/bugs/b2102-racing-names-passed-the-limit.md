# B2102: names that were made at once passed an operator's limit of 1,000

Status: fixed.

## How it showed
A model that tested the clients got 1,020 names on real processes (P171).

## Cause
Names were counted when a store was offered, and not when it was committed.

## Fix
The commit counts them too. From half of the limit on, a new name's transaction also requires that none of the owner's heads has changed, which covers other keepers.

## Tests
`TestNamesThatAreMadeAtOnceStayWithinTheLimit` in `keeper/catalog` had 1,200.
