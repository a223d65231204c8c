# B1601: after a lost catalog, an operator can use its whole quota again

Status: open. Effect: requests.

## How it showed
The drill found it, once its excuse for this was taken back: a store over quota was taken after every keeper had lost its disk (P62).

## Cause
What each operator has used is only in the catalog. A shelf does not say who stored its files, so a recovery cannot count them again.

## What was considered
Nothing was built. The operator could be named in each row of a packing list, but files of open groups would still go free, and readers would learn who stored what.
The witnesses could save the counts with each mark, but that is 150 KB at 3,000 operators, in a file that is synced for every batch.

## Tests
`TestAQuotaOutlastsTheCatalog` in `internal/keeper` is an expected failure, and `make promises` expects it too.

## Known issue
A lost catalog forgets what operators have used, and any quota that was changed. Set lower quotas after a recovery, if that matters.
