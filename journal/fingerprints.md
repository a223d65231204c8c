# Fingerprints: the keeper checks a file's encoding at the store

## The problem
A host checks its slot against the file's root, and the client makes that root. So a client that skipped its own check was acknowledged for slots that are the encoding of
nothing ([B16](bugs/b16-two-wrong-slots.md)). No store passes through a keeper, so the keeper cannot encode the file again.

## The design
Every code is linear, and treats each byte position of a symbol alike. With the first proofs the keeper sends all n hosts one fresh seed. Each sums its slots of the ticket's
files with the factors that the seed gives, into 8 bytes for each symbol of a block: 72 bytes under the default code. The n sums must be a codeword. That takes no
further call, and asks nothing of a code but `IsCodeword`.

- **Odds.** One sum in GF(2⁸) is worth 8 bits at best. A byte's factor is a product of four, which leaves 6 bits, and there are eight independent rounds. A wrong encoding
  passes one commit in 2⁴⁸. The seed is drawn after the root is fixed and anew for each commit, so a client cannot search for a lucky one by itself.
- **Short stripes, empty files and batches.** A short last stripe is added by itself, into the start of the same sums. An empty file adds nothing. A batch has one fingerprint.
  If it fails, its files are offered one by one, as after any failure.
- **The rest of the root.** The root also covers the file's tree. Hosts now refuse an upload whose tree does not lead to its content ID, or an empty file under another ID.
  Padding is not checked. Slots that agree on padding other than zeros are read and rebuilt like any.
- **Hosts that lie.** The keeper wants all n fingerprints to agree, and blames nobody if they do not. It sends them to the client with the seed. The client has the slots, so it
  works out what each host owed. Those that differ have failed the store, just as a host does that gives no first proof, and are avoided or replaced in the same way. If its own
  fingerprints disagree, it stops with the error for a machine that encodes wrongly.
- **Hosts in league with the client** can each pass a wrong slot of their own, and no other. [B840](bugs/b840-unchecked-encodings.md) has that and the other limits.
- **Duplicates.** Hosts keep what they have proved, so a refused file joins its group's list, and a second offer of it could be answered "stored". A group's record now says whether
  all its files came by a checked commit. For a duplicate in any other group the keeper asks for fingerprints, and remembers the roots that passed. That covers what 0f04413 stored, too.

## Options that were not taken
- **Outvote the liars at the keeper,** with the locator of wrong blocks. To accept the store would also accept that many wrong slots. To name the minority would let n−k hosts that lie alike have the
  k honest ones replaced.
- **Sum while the upload arrives,** with the seed in the ticket. It saves reading the slot back, mostly from memory. But the host must keep the sums until the commit, and still needs the
  other path after a restart and for duplicates. Instead the commit's time grows by a second for each 8 MiB of slot.

## What it costs
One core of a busy machine, under the default code (`go test ./internal/format/slot -bench Fingerprint`), for one slot:

| file | three factors, chunks of 64 bytes | four factors, chunks of 512 |
|---|---|---|
| 1 KiB | 23 µs | 24 µs |
| 64 KiB | 46 µs | 57 µs |
| 256 KiB | 102 µs | 84 µs |
| 32 MiB | 2.8 GB/s | 4.2 GB/s |

The first version also opened each slot twice, and raised the nodes' processor time for large files by 30%. The table below is for the second. It has 30 hosts, a keeper and the client on four cores, with
no limit on links, so the processor is the bottleneck. Each figure is the median of three alternating runs, which differ by up to a quarter: seconds that passed, and then seconds of the nodes' processor.

| `holdfast put` of | 0f04413 | this version, check switched off | this version |
|---|---|---|---|
| 4,000 files of 1 KiB | 6.9; 16.6 | 6.0; 14.5 | 6.6; 15.5 |
| 2,000 files of 64 KiB | 4.7; 11.5 | 4.4; 11.0 | 4.2; 10.9 |
| 40 files of 256 KiB, one by one | 2.0; 2.6 | 2.2; 2.7 | 2.0; 2.6 |
| 3 files of 128 MiB | 2.0; 2.2 | 2.3; 2.4 | 2.1; 2.6 |

So it costs the nodes under a tenth more processor time. A hard disk that must read a large slot back was not measured, nor were duplicates in unchecked groups.

The sums have since gone [by rows](stores-near-the-floor.md), with three factors and odds of one in 2⁵¹.

## A wrong guess
The first test of duplicates passed with the check taken out. Its refused files had been listed as soon as k shelves showed them, and no store counts on such a file. That mark is lost with the
catalog, so the test now loses the catalog first.
