# B7: a duplicate was acknowledged on a copy that could not be read

Status: fixed.

## How it showed
The same 4 KiB was overwritten in n−k+1 slots of a file. An operator who still had the file stored it again with `--remove`. That was
acknowledged as a duplicate, nothing was sent, and the last good copy was deleted. `verify` passed the file too. A power cut that tore
the slots of an upload could do the same.

## Cause
A host checks an upload in full, but proved a duplicate by one cell of each slot. It also went on proving a slot in which it had found damage.

## Fix
- A host checks all of a slot against its root before it confirms a duplicate or answers `verify` (`host/check.go`). A caller is answered only
  by a check that began after it arrived, and all who wait for one slot share that check.
- Checks read one at a time, in turns. While the host serves a proof or a read, or rebuilds, they get 16 MiB a second in all. It runs 64 at most, 16 for
  one operator, and lets 1,024 callers wait. Past that it says `busy`. New files' stores do not wait for checks.
- A host refuses to prove a slot that has failed a check, on an open shelf too. So when the client offers the file again the keeper's proof fails,
  and the client gets a ticket and sends its good file.
- That a host has checked is only its word. So `put --remove` reads a duplicate back before it deletes (`client.WithReadBack`). If that fails it
  sends the file again, insists on avoiding the hosts that did not serve it, and reads the new copy back too.

The torn slot was already refused by `shelf/whole.go`.

## Cost
- A duplicate, and `verify`, now read n slots from the hosts' disks: three times the file under the default code. They still move a few KiB a slot.
- With `--remove`, a duplicate is downloaded once.
- A client waits for a silent host a second longer for each MiB of slot that it has asked to be checked.
- Without `--remove`, hosts that lie about their check can still have a duplicate acknowledged, as they can delete a new file after its proof.

## Tests
`keeper`: `TestAFileThatHasRottedUnseenIsStoredAgainAndDoesNotVerify`, `TestAFileIsNotRemovedForADuplicateThatCannotBeRead`.
`client`: `TestOnceACopyCannotBeReadBackTheNextIsReadBackToo`.
`host`: `TestOneRottenByteFailsADuplicateAndThenEveryProof`, and the tests of sharing and bounds in `check_test.go`.

## Attacked
A second model, with processes, rotted single bytes in every slot of two files, and in three slots of four with the last host paused and three `put --remove` at once: each file was sent again, and came back.
The read-back of a batch could be taken out with no test failing, so `client` now has `TestEveryDuplicateOfABatchIsReadBack`.
