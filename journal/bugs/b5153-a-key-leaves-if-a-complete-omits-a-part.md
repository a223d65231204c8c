# B5153: a private key can be published through S3, if a large upload has a part in the middle of the key and is completed without it

Status: partly fixed. Effect: wrong answer.

## How it showed
The model that fixed [B2720](b2720-keys-were-published.md) reported it. Part 1 is no tar, parts 2 and on are a tar with a validator's key, and the Complete lists only those. It is refused, but the hosts have the key by then. P334 excuses that only by its scope.

## Cause
An upload that is too large to be held is searched, and stored, as its parts stand. With the first part it is no tar, so its members are not looked for. The front's own key and S3 secret are looked for in every part, and so are not affected.

## Fix
Each part is also scanned with no regard to its place (`secrets.Scan`): for a key file at its start, and for a key after a tar's header at any offset.
A part with such a key is *suspect*, and stays in `TMPDIR` until the Complete, whose search decides. The parts after it are stored as before. Nothing more is refused, so a stranger's bytes still cannot keep a block out.

| option | why not |
|---|---|
| Store nothing before the Complete | It takes a disk as large as the upload |
| Refuse a suspect part | Anyone could write a tar into a block |
| Search again from each part's start | It misses a stray part in the middle of a tar |

A stray part may also lie within the key, or between it and its header, so that no stretch of what was sent is a key. But it then breaks the tar.
So a member whose start lies in two parts is trusted only once a header follows it where its size says. If none does, the parts from its start on are suspect, and the next one too.

## Cost
Each part is read once more. The scan takes 5.6 GB/s of random bytes on one core (`BenchmarkScan`). A suspect part and the one before it wait for the Complete.

## What is left
- Stray parts that carry the tar on soundly from the middle of the key, or several in a row there.
- A stray part within a key file that is in no tar, which takes parts far below S3's least size.
- A V7 tar, whose headers have no magic, is found only at a part's start, and only its first member.
- Of a key file that is in no tar, the parts well beyond 64 KiB after the bytes that show it.
- Once the front's room runs out, an upload with over 1 GiB of suspect parts has them stored.

## Proposed as a limit
Take a sound, harmless tar in which every part ends within the start of a text member, and is larger than `TMPDIR`. It must be stored (P195, P632), so some part must leave before the Complete.
The sender can always go on with a later part that, joined to that one, makes the member a key, and list only those. Up to then its requests are those of the harmless upload. So with a bounded disk, some such upload publishes half of a key.
The last three cases above could each be narrowed, but not this one. None is known to come from a real client: they all list every part that they have sent.

## Tests
`TestNoKeyLeavesInATarWhoseCompleteOmitsAPart` in `s3/cmd/holdfast-s3`, whose last case, a stray part that keeps the tar sound, is an expected failure, and `TestAScanWithholdsAllOfAKeyAtAnyOffset` in `internal/secrets`. `TestSuspectPartsKeepTheirRoomUpToABound` in `s3/internal/front` has the bound.
`TestNoByteOfAKeyReachesAHost` wanted a part that begins as a PEM key to be stored before the Complete. It now wants that part kept and then accepted, and the next one stored at once.

## Known issue
It takes an upload larger than the free room of `--hold-mib`, and a client that leaves out a part which it has sent. If such a Complete is refused for a key, treat that key as published.
