# B1522: while one of their hosts is down, `put --name` can send and charge unchanged files again, or time out on them

Status: fixed.

## How it showed
A model that tested the clients ran the same `put --name` twice, with one host off. The second run made a version, and took quota for good (P26, P110, P175). Another saw the same with files that are too large to pack.

## Cause
A file counts as stored only if all n of its slots are proved.

## Fix
To accept a pack that can still be read was tried, and undone: a model then had a file acknowledged with only k slots left (P1).

The next fix waited for the repair, and sent the file again once the deadline or half of `--timeout` had passed. It grew three more bugs ([B2200](b2200-unchanged-files-held-up-new-ones.md), [B2260](b2260-put-name-downloads-unchanged-small-files.md), [B2610](b2610-packs-were-sent-again-on-a-keepers-word.md)), since it still took "not whole now" for "not stored".

Now an unchanged file has three outcomes (`bulk/unchanged.go`). It is acknowledged if all n slots are proved. It is sent again if it cannot be read. In between it is neither: it is exit 5 with the cause `under_repair`, and `--remove` keeps it. Nothing waits.
A large file is proved before any store, so it makes no difference whether the keepers have noticed.

## Cost
While hosts come and go, a `put` of many unchanged files will often exit 5. A large file that has changed, and kept its size, is read once more.

## Tests
`TestUnchangedFilesAreNotSentAgainForOneAbsentHost`, `TestUnchangedFilesUnderRepairAreKeptAndHoldUpNoOthers` and `TestAnUnchangedFileThatCannotBeReadIsSentAgain` in `internal/keeper/tests/names`.

## Other cases
A pipe cannot be tried again later ([B2199](b2199-a-piped-put-stored-an-empty-file.md)), and a `put` with no name, or under a new path, knows of no earlier store. Those are plain stores of a file that the swarm has, which are [B2682](b2682-a-second-copy-after-an-old-catalog.md).

A later model found two more cases on real processes, which 0.1.0 has too.
- A multipart object that was sent again after the wait lost its `Content-Type` and metadata, since its sum was no longer the joined one. It keeps them now, for one more read of the file (`TestAJoinedObjectThatIsSentAgainKeepsItsAttributes`).
- With one host paused, the proof of a pack waited for that host, and the pack's files filled the window. `--timeout 100s` ended with no file done. The keepers' report was compared with the pack's root, which no listing has.
  Now no proof waits for a host once the keepers have noticed. One that began earlier pings the hosts that are late, and gives one up after five seconds of silence, if k others have passed (`TestAPackOnASilentHostDoesNotUseUpTheTimeout`).
  Its files are then `under_repair`. `verify` waits as long as before.
