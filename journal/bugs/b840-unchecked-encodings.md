# B840: an altered client can have bytes committed that are not its file, or wrong slots on hosts that lie for it

Status: limit.

A keeper [checks](../fingerprints.md) that a file's n slots are the encoding of the same bytes. That those bytes have the content ID, it does not check.
So **a commit vouches for a root, and never for an ID.** `holdfast` works the root out from the file, and so its acknowledgement vouches for both.

## What was fixed
- **Hosts refuse an upload whose padding is not zeros.** The first k slots have the padding as it is, and fingerprints tie the rest to them. Rebuilds do not check it, so what earlier releases took is still read and repaired.
- **`stat --name` and `verify --name` took the roots in another operator's name on trust,** though an altered client can sign any. They now read those files in full, which `stat` does once. One's own names cost what they did.
- **The dashboard said "This file is safe"** of an only root that nobody had read. It now speaks of the copy, and says what would show more.

## What others are told of a false copy
| who asks | what it rests on |
|---|---|
| `put`, `--remove`, `--name`, `POST /files`, an S3 write | A duplicate must have the whole entry that this client worked out, with its root. The client challenges the hosts against that |
| `get`, the gateway's and the S3 front's `GET` | Each stripe is checked against the ID before it is passed on |
| `stat`, `verify` | A root that this config stored or read in full, one in its own name or in the list that it was given, or else a full read |
| The gateway's `HEAD` of an ID | The last stripe, checked against the ID. So the size is true, and the end can be read (P159). It says nothing of the other stripes, of a true copy either |
| `ls`, and `HEAD` of a key | The name's signed listing, which says what the key should have |
| `status`, the dashboard, `QuickStat` | The keepers' proofs. They speak of stored copies, and vouch for no ID |

## What is left, and why no fix is possible
1. **The altered client is told that its root is committed.** That is true. To refuse it, someone honest must hash every byte, since one changed byte is enough, and no sum of slots shows a BLAKE3.
   Only three kinds of node could. The client is the liar. A keeper may not carry files (P107). Of the hosts n−k may lie, so n−k+1 must each read the file. At 8 of 24 that moves over four times the bytes that all hosts hold of it, in the moment of the store,
   on top of the four or five times a month that P237 allows. So every fix breaks a promise to honest users.
   And none would change what that client tells its user, since the last step of an acknowledgement is the client's own.
2. **A host can cover for a wrong slot of its own,** or for its own padding, if the client tells it the right fingerprint. It is lying, and counts among the n−k. The honest hosts' slots agree.
   A wrong slot cannot be rebuilt, so it is written off when its host goes, and `status` warns. Nobody else counts on that copy, since its root is not the file's.
3. **A refused copy may be listed,** if k hosts proved it, since after a lost catalog nothing tells it from an acknowledged one. It is a false copy like any other.
4. **Whoever gives `verify` a list with roots vouches for them.** A list without roots has every file read.

Files that 0f04413 acknowledged were checked only by their own client, and are checked if they are offered again.
A file with only k right slots, or with over half of its spare slots wrong in the same bytes, may be unreadable under a code of 12 slots or more, and is then written off whole ([B16](b16-two-wrong-slots.md)).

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
Fewer readers will not do: n−k hosts may lie, so it takes n−k+1 to be sure of an honest one.

Another model considered having the first k hosts hash their own blocks, which are bytes of the file, for a keeper to join into the content ID. It was not built.
BLAKE3 can be split only at multiples of 1 KiB, and symbols are multiples of 64 bytes, so a last stripe's chunks can lie across hosts, as do those of every stripe at d = 16. It would need a new layout of slots, and one lying host would defeat it.

## Tests
`TestNoCommandTakesAFalseCopyForTheFile` in `e2e`, `TestAPutDoesNotTakeAFalseCopyForADuplicate` in `s3/cmd/holdfast-s3`, `TestExactlyThePaddingMustBeZeros` in `internal/format/slot`, and `internal/keeper/tests/store/false_copies_test.go`.
They replace the expected failure `TestBytesThatAreNotTheirFileAreRefused`, which asked for what the first point rules out.

## The argument, checked
A second model tried to break it, by reading. The first point overlooks one way: the client could send a succinct proof that its root encodes bytes with that ID, which a liar cannot forge. It would need a proof system for BLAKE3 and the code, and nobody has timed one.
But that would only refuse the liar, who knows what it stored. So the limit stands on the table above: no honest user is told anything false. The nearest is the gateway's `HEAD`, whose 200 promises only a file's end (P159).
To check the ID when a group is [tagged](../sums.md) comes after the commit, and so is no fix either.
