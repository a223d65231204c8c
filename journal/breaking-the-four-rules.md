# Trying to break the four rules

Four rules replaced many special cases: invited seats, `not_found` only from a catalog that was never lost, gossip through etcd, and the refusal of wrongly encoded files.
A model that wrote none of them had an hour to break them on real processes. It found two ways to lose files and two wrong answers, which are fixed, and three lesser bugs, which are open.
Nobody else has checked its fixes.

## Method
Each swarm ran in its own network namespace, with a process for each node, and nftables for the cuts. Several swarms shared two cores. Deadlines were 6 to 60 seconds, and the code was 4 of 12 unless another is named.
Most runs had writers and readers, through the command and the gateway, and ended by reading every acknowledged file. Reads were checked with `b3sum`, and disks with `inspect`.
Liars were the product with a few lines changed. Each row is one run unless it says otherwise, so a rare race could have been missed.

## Invited seats
**Promised.** Guests get at most (n−k)/2 seats. Keepers, clients and hosts each check that, so neither free keys nor one keeper's key can take a file. A guest that stands in is never a successor, never counts towards an
acknowledgement, and is warned of. With three invitations none holds over n−k seats, and guests count towards that where the hosts allow it. Hosts under a day old are limited, so that a leak can be noticed.
Revoking loses nothing, and first shows what would stop. An upgraded network stays open until one command closes it. An old copy of the admin's folder is refused.

| tried | commit | result |
|---|---|---|
| 16 guests age for a day, and then get the only invitation (2 of 6) | f4f7e4b | **19 of 60 new files lost**: [B865](bugs/b865-old-guests-with-a-new-leak.md). None at 9894bd2 |
| One of three invitations leaks, and its holder brings guests; six honest hosts are replaced, and one leaves (2 of 6) | f4f7e4b | held: at most n−k seats |
| Then one honest invitation's hosts are off for half a deadline | f4f7e4b | **21 of 60 files stayed in the stranger's power**: [B866](bugs/b866-a-leak-and-its-guests-keep-a-file.md). At 9894bd2, 13 were during the outage, and none after |
| Then the leaked invitation is revoked, and its hosts are erased | f4f7e4b | held |
| The only keeper gives every invited seat to guests, and orders handovers under the old holder's voucher | f4f7e4b | held: none of 6 stores was acknowledged, and no shelf of an invited seat went to the trash |
| The same as one keeper of three | 1182b05 | held, with a warning; stores went on |
| Just 8 invited hosts: one leaves with no successor, a guest stands in, the admin purges, four more die, new ones join, and `default` is revoked under load | 1182b05 | held: `host leave` waited, a duplicate was refused, and all 48 files outlived the guests |
| A network of 0f04413 is upgraded with three hosts late, and closed; 12 strangers join between the list and `--yes`; a client has the old config | f4f7e4b | held: only the listed hosts were invited |
| Its keepers are then restored from the folder of the open network, and that folder overrules | f4f7e4b | held: it stayed closed |
| `invitation list` from that old folder | f4f7e4b | **said that the network was open**: [B868](bugs/b868-an-old-folder-lists-stale-invitations.md) |
| Bad names, revoking twice, revoking the only invitation, `--yes` with no list, a revoked file, the admin's program of 0f04413 | 9894bd2, f4f7e4b | held |
| An old folder adds two keepers with `--offline`, and one of those is started | 9894bd2 | a revocation was undone, with no warning. `--offline` vouches for the copy, so this is left. `--overrule` from the newest copy revoked it again |

## `not_found`
**Promised.** No acknowledged file is ever `not_found` (P16). After a loss an unknown ID is `unavailable`, with the cause `catalog_lost`, whatever the admin says. A plain restart with churn is no loss.
An upgraded catalog keeps `not_found` unless it was lost.

| tried | commit | result |
|---|---|---|
| 25 rounds of stopping all three keepers under load: by either signal, in a loop, staggered, with one late, empty or old, or with 3 of 20 hosts replaced | d38be55 | held: `not_found` returned each time, and none of 2,402 files was denied |
| Members go from 1 to 3, one is removed, and they go back to 1, by the guide | 1182b05 | held |
| From 1 to 3, with the new members started first, against the guide | 1182b05 | no wrong answer, but the catalog counts as lost for good |
| Six undeclared restores: from just before the last store (one keeper, and three), from before any file, from before a revocation, with all hosts restarted, and with the file's hosts away | 1182b05 | held: the loss was found, and the file never denied |
| A folder from before the first `end-wait` founds an empty catalog, with no old host in reach, or one | ec349f8 | held. With k new hosts it is [B55](bugs/b55-the-admins-word.md)'s limit, which was not run |
| Upgrades after 0f04413 had lost its catalog or been restored, and denied a file; and a restore during the upgrade (2 of 6) | 9894bd2 | held: `unavailable` |
| `end-wait --yes`, one start of 0f04413, and the new program again | d38be55 | **`not_found` came back**: [B867](bugs/b867-the-release-erases-a-loss.md) |
| Guests with a third of the seats go at once | 1182b05 | `status` asks the admin to give `not_found` up: [B869](bugs/b869-guests-can-withhold-not-found.md), open |

## Split keepers
**Promised.** Keepers that can reach etcd hear each other. Repair goes on under any split, `stat` calls no whole file unavailable, and `status` names the broken links.

| tried | commit | result |
|---|---|---|
| None of four keepers can call another, or only large packets are lost; a member restarts; a plain keeper restarts empty. Two hosts die each time | ec349f8 | held: repaired in 6 to 8 s of 30 |
| A second member restarts in that split | ec349f8 | no quorum until the split ended. A member needs the keepers' own port to get its vote back, and `status` had warned of the first. Reads went on |
| A split, with a revocation, or with one keeper that reaches no host | 1182b05 | held. One file of 236 had 9 slots on the disks, which were read while stores went on; that was not traced |
| Each keeper misses another third of the hosts, with a split and without | 1182b05, 9894bd2 | files stayed whole, but sound hosts lost shelves: [B871](bugs/b871-hosts-that-only-resting-keepers-reach.md), open |

## Wrong encodings
**Promised.** A file whose slots are no codeword is refused, under any code, and no host is blamed. It is not acknowledged later as a duplicate, and harms no other file (P64).

| tried | commit | result |
|---|---|---|
| One wrong bit, a wrong last byte, a bit in every stripe, swapped blocks, and errors in 11 slots; four sizes each | ec349f8 | all 20 refused. The other files were repaired after four deaths, and the true files could be stored |
| One wrong bit anywhere in 50 files of up to 20 MB, under each of `lanes`, `msr` and `rs` at 8 of 24; 15 of each offered again once listed | 1439161 | all 195 refused, and every host stayed good |
| A codeword of other bytes, or with padding that is not zeros | ec349f8, 1182b05 | acknowledged, as [B840](bugs/b840-unchecked-encodings.md) says of the first. The padded file can be read, but `stat` calls it `lost` |
| Guests that give wrong fingerprints | 1182b05 | 4 slowed stores, and 20 stopped them: [B870](bugs/b870-lying-guests-stop-stores.md), open |

A refused file stays on its hosts, and joins the list later. It then counts in `status`, `stat` calls it `lost`, and its write-off warns the admin to store it again.

## What this says about the design
The checks that rest on signatures held. Both losses came from rules that keepers apply only when they choose a host. One went by an age that a stranger could earn for free, and the other was never
restored after a repair had to break it.

The scenarios of the black-box check that were run meanwhile are in [its record](runs-of-the-check.md).
