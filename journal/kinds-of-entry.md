# Kinds of entry

## The problem
Large files need entries for parts, with a start, and for lists of parts. Names need versions, each slot of which carries a signature.
The entry's 81 bytes were a constant in slot headers, the shelf's log, purged files, packing lists and their area, etcd's rows and the keeper's index.
And a file had to keep its root, or every stored file would be stored again.

## Options
| | cost |
|---|---|
| a longer entry, whose first byte gives its length | the first plan. With 9 more bytes a group holds 3,719 files and not 4,096, and the log, the list and the index each need a second reader. With the signature too, 2,250 files |
| **the same 81 bytes** | a part or a version has at most 2 GiB, a file in parts 1 PiB, and a name 2³² versions |

Only the second was built. The version byte became the kind. Only a whole file needs over 32 bits for its size, so the other kinds have a parameter in the upper half:
a part's start in stripes, a list's size of parts, or a version's number. No other format changed. The new kinds are the letters `P`, `L` and `V`,
which leaves 2 unknown, as the frozen vectors of an unknown version need it to be.

## A version's signature
| where | |
|---|---|
| in the entry | every row would grow by 64 bytes at least |
| in the version's bytes | it would take k slots to check, so one host could invent a version that cannot be refuted |
| beside the head, outside the root | no proof would cover it, and it could rot unseen |
| **at the end of the tree** | the root covers it, proofs sample it and rebuilds copy it, with no new code in hosts |

A signature cannot cover a root that covers it. So it signs the root that the version would have with zeros in its place, which fixes the claim, every slot and every stripe.
The statement is a CBOR map that had 200 bytes to spare, of which [names](names-after-a-loss.md) have taken 120. It names the owner and the signer apart, so that a name can pass to another key.

A version's ID is the name's ID xor a hash of its number. So a row alone gives the name and the number, and packing lists show each name's highest version
after a lost catalog. With the number as a suffix, all of a name's versions would share one key of the index.

## Reading a version
`gather.Fetch` checks a version's bytes only against its tree, so readers call `gather.FetchVersion`, which checks the signature too.
`gather.Authenticate` cannot encode a version again, and returns an error.

## Release 0f04413
It takes a slot of a new kind for garbage, and may free a shelf that seems to have nothing on it. So a shelf's head gains a negative key before it takes one,
and that release then changes nothing in the file. See [the upgrade](upgrading-from-the-first-release.md).
