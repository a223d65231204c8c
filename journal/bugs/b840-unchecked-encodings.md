# B840: an altered client can be acknowledged for bytes that are not its file, or for wrong slots on hosts that lie for it

Status: open. Effect: wrong answer.

A keeper [checks](../fingerprints.md) that a file's n slots are the encoding of the same bytes. Three things lie beyond that check.

- **The bytes may not be those that the content ID names.** The ID is a BLAKE3, and no sum of slots shows a hash. Only reading the whole file does,
  and no store passes through a keeper. `holdfast` checks this itself before it offers a file. Another client that does not harms only its own store:
  readers refuse the false copy, and it does not keep the true file out.
  The same goes for a last stripe whose padding is not zeros. `get` returns such a file, but `stat` calls it `lost` and `verify` fails it, as for any false root.
- **A host can cover for a wrong slot of its own,** if the client tells it the fingerprint of the right one. That host is lying, and counts among the n−k.
  The slots of honest hosts still agree. But a wrong slot cannot be rebuilt, so it is written off when its host goes, and the file stays that much weaker.
- **Files that 0f04413 acknowledged were not checked,** except by their own client. They are checked if they are offered again.

A file with only k right slots, or with over half of its spare slots wrong in the same bytes, may be unreadable under a code of 12 slots or more, and is then
written off whole. [B16](b16-two-wrong-slots.md) says why no search can be afforded. `status` warns of the write-off. Store the file again with `holdfast put`.

## What was tried
The keeper was made to read each file back before its commit, as it does for rival copies. It then refused the false file's commit. But hosts had proved the slots, so the file was listed after the seal all the same,
and a second offer was told that it was stored. To read before any proof would not help, since an altered client can ask the hosts for proofs itself.
A fix therefore needs hosts that keep nothing without a keeper's word, and keepers that download every stored byte. That was not built.

## Tests
`TestBytesThatAreNotTheirFileAreRefused` in `internal/keeper` is expected to fail.

## Looked at again
We looked for a part that could be mended alone, by reading, and built nothing. The content ID needs a reader of every byte, and a host that covers for its slot shows only to a reader of that slot.
Padding could be checked by reading each file's last stripe, which is all of a small file. That would refuse only a client that can still store any other false bytes.
