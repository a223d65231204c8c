# B732: one host can make an ID that was never stored `unavailable`

Status: limit.

## How it showed
Found by a model that read the documents. The threat model admitted it under [B49](b49-old-labels-in-a-recovery.md), whose fix does not reach it.
On fake time, a holder said that its shelf kept an unlisted slot of a file that nobody had stored. For two deadlines that ID was not `not_found`, though another unknown one was (P17).
Without the trigger the test finds nothing. It has not been run on real processes.

## Cause
What a host keeps beyond the lists is recorded on its word, and no keeper denies such a file (P36). It could be the last slot of a file that was acknowledged.

## What was tried
To ask for a proof would not do, since a host can prove any slot that it has made itself.

We had a catalog that was never lost deny a file that fewer than k hosts keep. The expected failure then passed. But k hosts could still do the same, and the keeper was denying a file that a shelf keeps, so it was not kept.

## Why it was not fixed
A host can truly put a slot of any content ID on its shelf. P17 then asks for `not_found`, and P36 forbids it. With today's shelves both cannot hold, and P36 wins.
The answer is an explicit error about a file that never existed, and no stored file is harmed. To ignore the claim would risk a false `not_found`: a slot that no list names may be the last of a file that
a stolen keeper's key acknowledged, or took out of the catalog. Nothing on a shelf shows that an operator ever offered the file. An operator's signature there would, so we reopened this for a time.
But that needs a new record on every shelf, and a slot with no signature may be an old or a damaged one.

## Tests
`TestOneHostCannotKeepAFileThatWasNeverStoredFromBeingNotFound` in `internal/keeper/tests/recovery` is an expected failure. It also shows that revoking the host ends it.
A second model saw it show the bug in five runs of five, and not without the false claim.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds.

In world A a hostile host has made the slot up. In world B a stolen keeper's key acknowledged the file, took it out of the catalog, and this honest host has the only slot in reach.
The slot's bytes follow from the file alone, so the host shows the same in both, and so does the catalog. `not_found` is due in A (P17), and false in B (P16, P36).
Only an operator's signature on each slot would set them apart. That is a new format, and the slots that exist have none, so a host could always claim to have an old one.

## What a user sees
A hostile host with a seat can claim a slot of a content ID that was never stored. That ID is then `unavailable`, where `not_found` would be right. No stored file is harmed. Revoking the host ends it.
