# B840: an altered client can be acknowledged for bytes that are not its file, or for wrong slots on hosts that lie for it

Status: open. Effect: wrong answer.

A keeper [checks](../fingerprints.md) that a file's n slots are the encoding of the same bytes. Three things lie beyond that check.

- **The bytes may not be those that the content ID names.** The ID is a BLAKE3, and no sum of slots shows a hash. Only reading the whole file does,
  and no store passes through a keeper. `holdfast` checks this itself before it offers a file. Another client that does not harms only its own store:
  readers refuse the false copy, and it does not keep the true file out.
  The same goes for a last stripe whose padding is not zeros. `get` returns such a file, and `verify` fails it. `stat` [says that it can be read, and is wrongly encoded](b2160-a-readable-file-was-called-lost.md).
- **A host can cover for a wrong slot of its own,** if the client tells it the fingerprint of the right one. That host is lying, and counts among the n−k.
  The slots of honest hosts still agree. But a wrong slot cannot be rebuilt, so it is written off when its host goes, and the file stays that much weaker.
- **Files that 0f04413 acknowledged were not checked,** except by their own client. They are checked if they are offered again.

A file with only k right slots, or with over half of its spare slots wrong in the same bytes, may be unreadable under a code of 12 slots or more, and is then
written off whole. [B16](b16-two-wrong-slots.md) says why no search can be afforded. `status` warns of the write-off. Store the file again with `holdfast put`.

## What was tried
The keeper was made to read each file back before its commit, as it does for rival copies. It then refused the false file's commit. But hosts had proved the slots, so the file was listed after the seal all the same,
and a second offer was told that it was stored. To read before any proof would not help, since an altered client can ask the hosts for proofs itself.

Then each host was made to read the whole file from its group, and encode it again, before it gives its fingerprint ([the patch](../unmerged/b840-attempt.patch)). That sends nothing through a keeper (P107), and a second offer needs fingerprints too.
The expected failure passed. The check compares roots, so by reading it also covers padding, and hosts that lie. These are single runs on real processes, with 30 hosts on three cores at 8 of 24:

| `holdfast put` of | as it is | with the patch |
|---|---|---|
| 800 files of 1 MB, hosts at 100 Mbit/s | 32 s, and 3.3 GB on the wire | 384 files after 100 s, and 11.5 GB |
| one file of 200 MB, hosts at 20 Mbit/s | 15 s, and 0.8 GB | not stored after 100 s, and 4.7 GB |

It was not kept. Every honest store would move seven times the bytes, and a host would upload six times each new slot, which is more than P237 allows it in a month.
Fewer readers will not do: n−k hosts may lie, so it takes n−k+1 to be sure of an honest one. So a fix exists, and this is no limit. The wrong answer goes only to the client that sent the wrong bytes.

Another model considered having the first k hosts hash their own blocks, which are bytes of the file, for a keeper to join into the content ID. It was not built.
BLAKE3 can be split only at multiples of 1 KiB, and symbols are multiples of 64 bytes, so a last stripe's chunks can lie across hosts, as do those of every stripe at d = 16. It would need a new layout of slots, and one lying host would defeat it.

## Tests
`TestBytesThatAreNotTheirFileAreRefused` in `internal/keeper` is expected to fail.
