# B1050: a version got its commit note on one keeper's word

Status: fixed.

## How it showed
By reading, and then with mock keepers that said `Stored` while the witness denied it. The write failed, as it should, but every host had been sent the note.

## Cause
To save a round trip, the writer sent the [note](../commit-notes.md) while it asked the witness. A note cannot be taken back. So after a false `Stored`, by a bug or from a second catalog,
a reader with no keeper would have been given that version as `NAME@N`, and the next write would have taken the same number.

## Fix
The note is signed and sent only once the witness has confirmed the copy (`store.accept`). A stolen keeper's key can still write a false head to the catalog itself.

## Cost
A round trip to the hosts for each version, in a network of several members.

## Tests
`TestOneKeepersWordGetsAVersionNoCommitNote` in `client` fails without the fix.
