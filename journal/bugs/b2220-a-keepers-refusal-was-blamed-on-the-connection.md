# B2220: a command blamed the connection though a keeper had answered

Status: fixed.

## How it showed
A model that tried the documents' claims on real processes found it. In a new network, `stat` of an unknown ID printed the keeper's reason, and then "Check this machine's connection".

## Cause
That advice followed every failure of the keepers but a full catalog.

## Fix
A keeper's own refusal is marked as one, and gets no such advice.

## Tests
`TestOnlyANetworksFirstCatalogSaysNotFound` in `e2e` fails without the fix.
