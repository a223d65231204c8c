# B1522: while one of their hosts is down, `put --name` can send and charge unchanged files again, or time out on them

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the clients ran the same `put --name` twice, with one host off. The second run made a version, and took quota for good (P26, P110, P175). Another saw the same with files that are too large to pack.

## Cause
A file counts as stored only if all n of its slots are proved.

## Fix
To accept a pack that can still be read was tried, and undone: a model then had a file acknowledged with only k slots left (P1).

Now an unchanged file that lacks slots, but can be read, is put off until the other files are done. `put` then waits for its repair, and has it proved again (`bulk/unchanged.go`).
It is sent again only if the network's deadline passes first, or half of what is left of `--timeout`. P1 then allows nothing else.
On real processes, with two of 28 hosts killed and a deadline of two minutes, a second `put` of 304 files took 24.5 s and stored nothing.

## Cost
Such a `put` takes about a grace longer, which is five minutes by default. It says why.

## Tests
`TestUnchangedFilesAreNotSentAgainForOneAbsentHost` and `TestUnchangedFilesAreSentAgainOnceHalfOfTheTimeoutIsOver` in `internal/keeper`.

## What is left
A file of over 128 KiB is put off only once the keepers have noticed the host's silence, which takes a few beats. To prove each one first was tried, and was worse ([B2200](b2200-unchanged-files-held-up-new-ones.md)).
A pipe cannot be put off ([B2199](b2199-a-piped-put-stored-an-empty-file.md)), and a `put` with no name does not wait. All of these are sent again, and nothing is lost.
The last case of the first test is expected to fail.

A later model found two more cases on real processes, which 0.1.0 has too.
- A multipart object that was sent again after the wait lost its `Content-Type` and metadata, since its sum was no longer the joined one. It keeps them now, for one more read of the file (`TestAJoinedObjectThatIsSentAgainKeepsItsAttributes`).
- With one host paused, the proof of a pack waited for that host, and the pack's files filled the window. `--timeout 100s` ended with no file done. The keepers' report was compared with the pack's root, which no listing has.
  Now a pack too is put off once the keepers have noticed. A proof that began earlier still waits, which is the expected failure in `TestAPackOnASilentHostDoesNotUseUpTheTimeout`.
