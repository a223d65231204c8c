# B25: a read failed with k good hosts running

Status: partly fixed.

## How it showed
1. With n−k hosts gone, one dropped connection to an honest host failed a read at once, whatever `--timeout` said.
2. While the keepers were unsure, 16 files that they did not know kept `get --list --timeout` from restoring any other.
3. An operator can store other bytes under a file's content ID. Enough such entries delay its readers for any length of time.

## Cause
1. A source was out at its first error, and the search ended as soon as a keeper named the same sources.
2. Each file waited until the deadline of the whole command, and there are 16 workers.
3. A reader tried the entries one by one, even if it knew the file's root.

## Fix
1. A search that found too few hosts is repeated for three seconds, or for half a minute if the caller has a deadline (`client/search.go`).
2. With a deadline, a restore goes through the list in rounds, in which no file waits for keepers, until all are done or the time is up (`bulk/restore.go`).
3. A look-up can name a root, and `get --list` asks by the root in its list, as does `Client.FindStored`. No false entry can have the true root.

## What is left
A reader that has only the content ID can tell a false entry from the true one only by reading it. So the delay can be bounded only by bounding the entries.
A limit for each ID would let whoever comes first block the true store. A limit for each operator needs the shelves to record who stored what, since the catalog is
rebuilt from them. That is [not built](../false-entries-and-forked-lists.md).

## Cost
- A read of a lost file fails after 3 s, or 30 s with a timeout, where it failed at once. If its hosts are silent, it waits for them twice.
- `get --list --timeout` of a list with a lost file takes the whole timeout.
- A look-up has a new field.

## Tests
`TestAReadWithOnlyKHostsOutlastsAFewFailuresOfOne`, `TestFilesThatCannotBeHadKeepNoOtherFromItsRestore`, `TestARestoreTriesAgainUntilItsDeadline`,
`TestFalseEntriesDoNotDelayAReaderThatKnowsTheRoot` and `TestALookUpByRootNamesNoOtherAndDeniesNothing`.
`TestFalseEntriesDoNotDelayAReaderThatKnowsOnlyTheID` is expected to fail.

## Attacked
A second reader began a restore with a timeout while the only keeper was down, and it ended well once that was back; the tests fail without each of the three fixes. Reads on a very slow link still fail: see [B76](b76-reads-gave-up-on-a-slow-link.md).

## Known issue
An operator who stores many false entries under a file's content ID can delay those who fetch it by that ID alone, by up to a second or more for each entry, and
without limit. No wrong byte is returned. `get --list` with a list from `put --json` asks by the file's root, and is not delayed. Revoking the operator's key stops more entries, but removes none.
