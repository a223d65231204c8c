# B25: many false records under a file's content ID can delay its readers

Status: partly fixed. Effect: requests.

## How it showed
1. With n−k hosts gone, one dropped connection to an honest host failed a read at once, whatever `--timeout` said.
2. While the keepers were unsure, 16 files that they did not know kept `get --list --timeout` from restoring any other.
3. An operator can store other bytes under a file's content ID. Enough such entries delay its readers for any length of time.

## Cause
1. A source was out at its first error, and the search ended as soon as a keeper named the same sources.
2. Each file waited until the deadline of the whole command, and there are 16 workers.
3. A reader tried the entries one by one, even if it knew the file's root.

## Fix
1. A search that found too few hosts is repeated for three seconds, or for half a minute if the caller has a deadline (`client/locate/search.go`).
2. With a deadline, a restore goes through the list in rounds, in which no file waits for keepers, until all are done or the time is up (`bulk/restore.go`).
3. A look-up can name a root, and `get --list` asks by the root in its list, as does `Client.FindStored`. No false entry can have the true root.
4. Once an ID has more than eight copies, under several roots, a keeper reads them until one is genuine, and marks that in its group's record (`intake/contests.go`). Look-ups name that root, and
   `get`, `stat` and `verify` try it first. A file that is stored after its rivals is read at once, in a queue for its operator alone. One that came before them is among the first nine, which are read when the next is offered.

## What is left
Until a keeper has read the true copy, readers try the entries in turn. That is a moment after a store, but the marks are lost with the catalog, and the queues with a keeper. The next look-up then starts a search from the
oldest entry, which false ones can delay. They can also keep a keeper's four searches busy. A limit on entries would not help: one for each ID lets whoever comes first block the true store, and any k hosts of a group
can add entries with no operator. If the true copy fails a reader, it is tried again after each page of 128 entries, and the read fails only after the last.

No rule for the reader can close this. A content ID says nothing of a root, so a false entry differs from the true one only in bytes that hosts must send, and its hosts choose how slowly.
With no mark to go by, somebody has to try the entries, and an operator can make any number of them. Two things would shorten the delay without bounding it, and neither was built:
trying several entries at once, which divides it and the reader's link by the same number, and keeping the marks on hosts, which changes the packing lists and gives lying hosts a say in them.

## Cost
- A read of a lost file fails after 3 s, or 30 s with a timeout, where it failed at once. If its hosts are silent, it waits for them twice.
- `get --list --timeout` of a list with a lost file takes the whole timeout.
- A look-up, its answer and a group's record each have a new field. An offer looks each file up twice more, and a commit once.
- A keeper reads each root of a contested ID up to once, until it finds the true one: twelve at a time at most, at 50 Mbit/s each. A read of such a file takes one more look-up.

## Tests
`TestAReadWithOnlyKHostsOutlastsAFewFailuresOfOne`, `TestFilesThatCannotBeHadKeepNoOtherFromItsRestore`, `TestARestoreTriesAgainUntilItsDeadline`,
`TestFalseEntriesDoNotDelayAReaderThatKnowsTheRoot`, `TestFalseEntriesDoNotDelayAReaderOnceAKeeperKnowsTheRoot`, `TestAReaderWithOnlyTheIDTriesNoFalseEntry` and `TestALookUpByRootNamesNoOtherAndDeniesNothing`.
`TestFalseEntriesDoNotDelayAReaderThatKnowsOnlyTheID` is expected to fail.

## Attacked
A second model began a restore with a timeout while the only keeper was down, and it ended well once that was back; the tests fail without each of the first three fixes. Reads on a very slow link still fail: see [B76](b76-reads-gave-up-on-a-slow-link.md).
A third model, which wrote none of the fourth fix, found three gaps on fake time. All are mended:
- `verify` of a file that lacked a slot went on to read every false entry. A file has one root under each code, so it now skips the others (`TestVerifyReadsNoFalseEntryOnceItHasProvedTheFile`).
- A stolen keeper's key could mark false roots as genuine, and no keeper then read the true one. A file that is stored is now read unless its own root is marked, and the other marks
  are removed (`TestStoringAFileUndoesFalseMarksOfItsGenuineRoot`).
- A keeper whose catalog was full read the true copy again at each search, which any look-up can start. It now remembers what it has read (`TestAKeeperThatCannotMarkAGenuineRootReadsItOnce`).

A fourth model killed 16 of a file's 24 hosts, on real processes, and paused one of the other eight for 25 seconds. `get` and `get --list --timeout 60s` both gave the file. False entries were not tried.

## Known issue
Many false entries under a file's content ID delay those who fetch it by that ID alone, by up to a second or more each, until a keeper has read the true copy. It does that when the file or its rivals are stored, so the
delay shows mainly after the catalog has been lost. No wrong byte is returned. Storing the file again has it read at once, and `get --list` with a list from `put --json` is never delayed.
