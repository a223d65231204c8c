# B54: in an open network, or with an invitation, one owner of enough hosts can take a file

Status: limit.

## Where it stands
In a closed network [invited seats](../placing-invited-hosts.md) end both ways for a stranger. Guests get at most (n−k)/2 seats at any age (`TestGuestsTakeNoFileHoweverManyAndOld`), and a client checks the vouchers itself,
so a keeper's key cannot have a store acknowledged on its own hosts.

What remains is one owner whom the admin has let in: anyone in an open network, or the holder of an invitation. With three or more invitations in use, one of them gets at most n−k seats
(`TestNoneOfThreeInvitationsHoldsMoreThanAFileCanSpare`). Otherwise its hosts are limited only for their first day. That has no fix, since until they leave they do all that honest hosts do. It also lies
outside the promises, which allow for n−k failed or lying hosts in a group.

The sections below tell what came before that change.

## How it showed
Found by models that read the code at f0f747d.
In two ways. Each meets P1's words, as the hosts are distinct and have proved their slots, and each then loses an acknowledged file (P11).
- **Many subnets, and time.** An owner whose hosts each have a subnet, tell the truth and are no longer new is drawn like anyone else.
- **A keeper's key and n hosts.** That keeper names its own hosts to a client. They pass the client's challenge, and `put --remove` deletes the file.
  The honest keepers never hear of it, and say `not_found`.

## Cause
Joining is free, and a node can tell keys and addresses apart, but not owners.

## Fix
**A keeper's key.** A store is acknowledged only once a member other than the keeper that took it has that copy, on those hosts, in its own catalog (`intake/confirmcopy.go`).
The client knows the members from the signed set. So a key that answers clients from a catalog of its own gets nothing acknowledged.

That leaves two cases. The only member of a network has nobody to check it. And any keeper's key can write to etcd, so it can enter its hosts, their ages and the copy, and the witness then
finds them. No check that reads the catalog can stop that. Keepers would have to outvote each other on every write, which is a new design.
Nor would a check at the store be enough, such as a draw that the witness makes: the same key can move the seats to its hosts afterwards ([B48](b48-stolen-key.md)).

## What was tried
B44 and B45 deal with many keys on few machines.

**Many subnets.** Until they leave, these hosts do all that honest ones do. So any rule that is open to strangers gives them what it gives as many honest hosts, and can only raise
the price. This is the Sybil attack, which Douceur showed to have no general defence without an authority that vouches for identities. Here that means inviting each volunteer.

| the owner's share of the weight | groups in a million in which it has 17 seats of 24, at one draw |
|---|---|
| 15% | 0.001 |
| 20% | 0.1 |
| 25% | 3 |
| a third | 190 |

Waiting is far cheaper, since honest hosts leave and the owner's keep each seat that they are drawn for. In a model of 40,000 hosts, with a subnet weighing at most two typical hosts, 256 subnets
took a chosen group in about 170 days, and 1,000 in 55. A cloud address costs $1 to 4 a month, so that is **$250 to 1,000 a month for half a year,** and the hosts' disks and traffic besides.
A network of a few dozen hosts falls to a few dozen subnets, and in a day, which is all that a key needs to count as older. It keeps its age when it moves, so it can spend that day on one machine.

Four rules were then run in a throwaway model that drew with package `placement`: 1,000 honest hosts, 300 groups at 8 of 24, one year, one seed. The owner's hosts join over ten days and never leave.
A tenth of the honest hosts leave each day. Each figure is the number of groups in which the owner ever had 17 seats.

| rule | the owner has 30 hosts | 100 | 300 | 300, and a fifth of the honest hosts never leave | moves, with no attacker |
|---|---|---|---|---|---|
| as built | 11 | 300 | 300 | 0 | |
| k seats are owed to the older half of the hosts | 15 | 300 | 300 | not run | |
| at most 8 seats for the hosts that joined on one day | 15 | 300 | 300 | not run | |
| each seat is drawn again after 30 days | 0 | 0 | 191 | **27** | 5% more |
| the oldest seat is drawn again after every fifth repair | 0 | 0 | 300 | **50** | 21% more |

The first two fail, as a patient owner soon has the oldest hosts. Drawing seats again does raise the price, at least threefold, if all honest hosts come and go. But it also takes seats from honest hosts that stay,
and nothing tells those from the owner's. Beside such hosts both forms lost groups that are safe today. So neither was built: each trades one way to lose a file for another.

## Cost
One more call for each store, or batch of small files, and mostly a read from etcd's quorum. An operator that can reach only one keeper cannot store, unless that is the only member.

## Tests
`TestAKeepersKeyWithNHostsOfItsOwnCannotHaveAStoreAcknowledged` and `TestAKeeperIsWitnessOnlyToTheCopyThatItsCatalogHas` in `internal/keeper/tests/keys`.
Expected failures: `TestTheOnlyMembersKeyCannotHaveAStoreAcknowledgedOnItsOwnHosts` there, and `TestOneOwnerOnManySubnetsHoldsAtMostNMinusKSeatsOfAGroup` in `internal/keeper/placement`.

## Attacked
A second model found the argument sound, and the price too high for a small network: the months are for old files in a large one. New files are at risk after a day, and so are old ones
in a swarm on fewer than k subnets, since spreading moves their shelves to whoever brings more.

A model that tested the stores, and wrote none of the code, ran the witness on real processes: through 1, 3, 5, 3, 1 and 3 members, and through the replacement of all three, with no store failing in 232.
A client with an old config could not store while the only witness rested: see [B261](b261-a-resting-witness-was-unknown.md). The test fails without the witness, for new files and for duplicates. No stolen key was run on real processes.

## Known issue
One owner of very many hosts can come to hold more than n−k slots of some files, and then delete them. In an open network that takes hundreds of rented subnets for months, or in a small one about as many subnets as it has,
and a day; a keeper's key and n hosts will do too. In a closed network it takes a private invitation. With three or more in use it takes two, or one and a keeper's key, provided that any one leaves k invited hosts with room outside it.
Keep the network closed, and give each operator an invitation of its own.
