# Formats that can grow

- **Problem.** Messages and records could not gain a field, one unknown row made a whole packing list invalid, and a network's ID was its
  key, which could so never be replaced.
- **Options.** Encode them as arrays with a version, as maps by name, or as maps by number.
- **Choice.** Maps by number, with negative numbers for fields that must not be skipped. The seal gives a list's version and row length. The
  network's ID is the hash of its key and an offline recovery key.
- **Figure.** A group's record grew from 210 to 215 bytes, and a look-up's answer by 3%.

[docs/format.md](../docs/format.md#later-versions) has the rules.

## The problem, and how we knew
A prototype of large files and names added one field to a look-up's answer, and no older client could decode it: the most frequent messages
and all signed records were CBOR arrays. A map would not have helped a signed record, which had to encode back to the same bytes. The other
messages were maps under Go's field names, so the renaming that we were about to do would have changed the format. And every config and
invitation named the network by its key, which therefore could never be replaced. That last one cannot be put right once a network exists.

## Messages and records
| option | |
|---|---|
| arrays with a version | the smallest, but an old reader can only refuse. Not built |
| maps by name | what the rare messages had. A rename changes the format, and the names of a record's 12 fields alone take about 100 bytes. Not built for the rest |
| **maps by number** | a byte a field, and empty fields can be left out |

Nine closed values stay arrays, such as a shelf's ID, a code and a seat. A record has 24 seats, so maps there would add 48 bytes to each of
a million records.

Under 8-of-24, on one core of a busy machine; times are the least of five alternating runs:

| | bytes before | after | encode before, µs | after | decode before, µs | after |
|---|---|---|---|---|---|---|
| a look-up's answer, 24 sources | 1,507 | 1,558 | 3.3 | 3.8 | 11.9 | 13.1 |
| a sealed group's record | 210 | 215 | 1.7 | 1.8 | 3.5 | 4.2 |
| 60 proofs | 90,190 | 90,184 | 21.9 | 22.9 | 29.8 | 30.1 |
| 4,096 places | 364,547 | 372,739 | 1,765 | 628 | 2,856 | 835 |
| a signed label and seal, of the 4,046 bytes in a head | 872 | 894 | | | | |
| an invitation with three keepers, as text | 546 | 607 | | | | |

Lists of places (a file's entry and its offset) got three times as fast because an entry now travels as its 81 bytes, which also puts its
version on the wire. We did not time a whole keeper.

A required field is a negative key. The library cannot report which keys it skipped, so the decoder counts the negative keys in its input.
Only if there are any does it encode the value again and count those that came through. That is one more pass over each message, and is
included above.

A test finds every struct that can reach the encoder, by type-checking the repository, and fails on a field without a number. A check inside
the encoder would have been shorter, but it would first fail in a rarely used call, in production.

## Packing lists
A header on the list would have changed the host's log, the catalog's entries and its index, which all store bare rows. So the version and
the row length are in the seal, where they cost nothing while they are zero. A host keeps and proves the bytes, and skips the rows that it
does not know. Since such a row may name any part of the shelf, the host then frees no slot there.

We first meant to make the list's area large enough for 4,096 longer rows. That moves every slot, and is not needed: the fields that we plan
for large files (a second offset, and a part's kind and start) add 17 bytes, which leaves room for 3,439 rows, and those files are large and
few.

**Keepers do not skip unknown rows.** They store a list as decoded places and encode it again, so an opaque row would have to be passed over
by every loop over a list. The admin can upgrade all keepers before any writes new rows. Nobody can do that for hosts.

## The network's ID
The ID is the hash of two public keys, and every signed statement covers it. An invitation carries the keys and not the ID, which follows
from them. Nothing signs a successor yet. Certificates do not name the ID: two networks that shared a key would accept each other's
connections, but no statement.

## Left for the release
Protocol versions in the handshake, several signers on one statement, and pages for `status` and revocations. Each can now be added as a
field or a call.
