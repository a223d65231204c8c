# B55: if the keepers and most hosts are all put back from backups without `--restored`, newer files are `not_found` for a client that has no mark of them

Status: partly fixed. Effect: wrong answer.

## How it showed
Cases 1 to 3 were foreseen by models that read the code at f0f747d.
These four cases were left by [B20](b20-not-found-after-a-lost-catalog.md). Cases 1 and 4 are fixed, case 3 is now the rule, and case 2 is fixed for a client that has stored or read the file, or read the name.
1. The admin runs `end-wait` while all of a file's hosts are away from a catalog that has forgotten it. The file is `not_found`.
2. Keepers are restored from a backup without `--restored`, and no host in reach has heard of anything later. The newer files are `not_found`.
3. After a lost catalog an ID that was never stored is `unavailable` until the admin acts, though every host has been heard.
4. A copy of the keepers reaches the hosts, takes a store, and is stopped. The admin runs `end-wait` before the hosts' next inventories, which are up to a proof
   period away. The file was `not_found` until then.

## Cause
Take two histories. In one, a file was stored on some hosts, those are off, and every other disk went back to before they joined. In the other, that
file and those hosts never existed. Every running machine has the same bytes in both, so any rule gives the same answer in both. `not_found` is
wrong in the first (cases 1 and 2), and `unavailable` for ever breaks the promise of `not_found` in the second (case 3). A clean shutdown proves
nothing, since a copy of that disk is clean too. Only someone outside the disks can tell the histories apart.

Case 3 needs no old disks and no mistake. Let every host go off, new ones join and take a file and go off in turn, the catalog be lost, and the old hosts come back. The keeper then hears
every host and seat that anyone in reach has heard of. So a rule that ends case 3 denies that file.

In case 4 the word rested on inventories from before the store.

## Fix
P16 and P17 cannot both hold after a loss, and P16 wins: [only a catalog that was never lost says `not_found`](../not-found-only-if-never-lost.md). No word of the admin's brings that answer back, which ends cases 1 and 4.

For case 2, a store is acknowledged only once [witnesses](../witnesses-of-each-write.md) have saved a mark of it. So it is no longer enough that the hosts were off since the backup, or that the backup is seconds old
(`TestNothingIsAcknowledgedWithoutTheWitnesses`, `TestWitnessesShowThatADiskLacksOnlyTheLastWrite`).

If the witnesses go back too, the client that stored the file still knows better. It [keeps the catalog's mark](../clients-keep-marks.md), and a keeper that lacks it tells that client `unavailable`.
A client that has only run `get`, `stat` or `verify` gets a mark too, and one that cannot write beside its config keeps it in the user's state folder. At first neither did, as a model that tested the marks showed.

## Why keepers cannot fix the rest
The witnesses' disks may go back together with the keepers', while every host that knows better is away.
No running machine then differs from one in a healthy network after a restart, so any rule that ever says `not_found` after a restart says it here.
To want the admin's word at each start would only move the mistake: an admin who has left out `--restored` gives the word as at any restart.
Seeds 51688 and 24152 of the simulator are this case: all keepers go back, with 9 hosts of 10 and with all 21. In the first, the tenth had been banned before the backup.

Founding has the same limit. If the keepers start from the folders that `init` made, without `--restored`, and meet only new hosts, the admin's folder alone knows of the earlier catalog.
It does not if it is a copy from before the first `end-wait`, or that was never run.

## What was tried
Counts of hosts, of groups and of seats, and a signed list of hosts: see [the earlier rule](../waiting-for-hosts-by-seats.md). Each denied some file.
To want the word after every restart would end case 2, but a lone keeper would then need the admin at each start.

## Cost
After a loss, an ID that was never stored is `unavailable` for good.

## Tests
In `internal/keeper/tests`: `TestTheWordThatIsGivenWhileAFilesHostsAreAwayDeniesNoFile` for case 1, `TestAMissAfterALossHasItsOwnCauseAndIsNotRetried` for case 3, and `TestTheWordThatIsGivenJustAfterABackupHasRunDeniesNoFile` for case 4.
`TestARestoreThatNobodyDeclaresAndNoHostCanShowDeniesNoFile` shows what is left, for a client that knows nothing, and is expected to fail.
`witnesses/client_marks_test.go` and `readers_marks_test.go` test the client's marks, and `TestAClientThatWasToldYesIsNotToldNeverAfterARollback` in `e2e` does so on real processes.

## Attacked
This was before the fix above, when `end-wait` took one more inventory of every host and then let keepers say `not_found`.
A second model found no flaw in the argument for cases 1 and 3, and found case 4. Case 2 is a choice and no impossibility: it could be traded for the admin's
word at every restart, as said above.
A model that tested recovery, and wrote none of this, reran B20's three cases of a denied file on real processes, and they held. The test of case 4 failed with the last inventory taken out; that case was not run on real processes.
With 24,000 small files, a removed keeper and a lost catalog, none of 200 files drawn after the word was denied. But after the word a file could stay denied though its hosts came back, if a keeper's key
had been revoked meanwhile: [B250](b250-revoked-while-hosts-were-away.md). `purge` that is run at once after `end-wait` may still ask for the word, and passes when it is run again a few seconds later.

## Known issue
If the keepers and their witnesses are all restored from backups without `--restored`, while every host that knows of anything later is off, a newer file is `not_found`, and a name has an old version, until one of those hosts is back.
A client that has stored or read such a file or version, and still has its `.marks` file, is told `unavailable` instead. Nothing is deleted. Always start restored keepers with `--restored`.

## The argument, checked
A model that wrote none of it tried to break it, by reading. It holds. The only difference left is the time, which a long power cut would explain as well, and no clock need be right (P74).

A later model found that it holds only for a reader that knows nothing. The client that stored the file is a running machine that differs. Its marks now mend that. For any other reader the argument stands.

## The argument for what is left
A model that did not write this argument tried to break it, by reading. It holds for a client that knows nothing, but overlooked [B5741](b5741-a-save-overwrote-a-later-mark.md). The bug stays open, since an answer can be wrong.

In world A the file was stored, and then every running keeper and host went back to a backup from before. In world B they were all just switched off at that moment, for as long, and the file was never stored.
Each running node has the same disk in both. So has a client that never stored or read the file, one that can write no file at all and has restarted, and one whose disk went back too.
Together those are all who take part in the answer, so it is the same in both worlds. P17 demands `not_found` in B.

A client that was killed within a second of a new mark used to lose it, since the file was written late. It is now written before the call returns (`TestEachMarkIsSavedBeforeItsCallReturns`).
That takes about 35 µs for each new mark, by overwriting the file. With a rename it took 0.6 to 1.1 ms, on a busy machine.

A mark can also be overwritten by a process that is paused in a save ([B5741](b5741-a-save-overwrote-a-later-mark.md#what-is-left)).

Two kinds of client could still differ, at a price:
- One that read the file only while no keeper was sure of its catalog, or from the hosts with no keeper. A mark from such a keeper may be of a stray copy, and would stop that client's names at the true keepers.
  No keeper has told it yes. It would have to keep every content ID that it has ever read, which is a new store with no bound.
- One that loses power before its system has written the file out. Its disk has then gone back too, by up to about half a minute.
  We measured a sync of each mark: 1.9 to 2.9 ms on a fast disk, in series with every commit. That would slow every store of every client, for a power cut that coincides with an undeclared restore of the keepers and most witnesses. It was not kept.
