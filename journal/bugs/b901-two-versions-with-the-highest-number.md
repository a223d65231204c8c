# B901: without the catalog, a name's highest version cannot be told from one that was never committed

Status: fixed.

## How it showed
By argument. Hosts keep a version whose writer or keeper failed between the proofs and the commit, and the next writer uses the same number.
The head, or any later version, says which was committed. With no keeper or after a lost catalog, nothing says so for the highest number.

If both were found, `NAME@N` was `unavailable`, and `name resume` merged them, so a key could get the change that was not acknowledged. If only the loser was found, it was taken for version N.

## Fix
An acknowledged version has a [commit note](../commit-notes.md) on its hosts. Readers and `name resume` go by that (`TestAResumeGoesOnFromTheRivalThatWasAcknowledged`).
If no rival's note can be found, the resume still keeps the changes of all, and `NAME@N` is `unavailable`.
