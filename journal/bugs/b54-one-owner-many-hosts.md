# B54: one owner of enough hosts can hold more than n−k slots of a file, and leave

Status: open.

## How it showed
In two ways. Each meets P1's words, as the hosts are distinct and have proved their slots, and each then loses an acknowledged file (P11).
- **Many subnets, and time.** An owner whose hosts each have a subnet, tell the truth and are no longer new is drawn like anyone else.
- **A keeper's key and n hosts.** That keeper names its own hosts to a client. They pass the client's challenge, and `put --remove` deletes the file.
  The honest keepers never hear of it, and say `not_found`.

## Cause
Joining is free, and a node can tell keys and addresses apart, but not owners.

## What was tried
B44 and B45 deal with many keys on few machines. For what remains no fix was attempted.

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

*Left to try:* a term for each seat, after which it is drawn again. In a model that cost 7% more traffic, and it then took about 470 subnets to lose some file within three years, and 1,100 for a chosen one.

**A keeper's key.** The client has nobody but keepers to tell it which hosts were fairly drawn. The price is the key, and n processes on one machine.

*Left to try:* have a second keeper confirm each store from its own catalog. That stops a key that cannot write to the catalog, and costs a call for each store. It does nothing with one keeper,
and any keeper's key can write to etcd. To close that, keepers would have to outvote each other, which is a new design.

## Cost
None.

## Tests
Expected failures: `TestOneOwnerOnManySubnetsHoldsAtMostNMinusKSeatsOfAGroup` in `internal/keeper/placement`, and
`TestAKeepersKeyWithNHostsOfItsOwnCannotHaveAStoreAcknowledged` in `internal/keeper`.

## Attacked
A second reader found the argument sound, and the price too high for a small network: the months are for old files in a large one. New files are at risk after a day, and so are old ones
in a swarm on fewer than k subnets, since spreading moves their shelves to whoever brings more.

## Known issue
Anyone may volunteer, so an attacker who runs honest-looking hosts on hundreds of rented subnets for months can come to hold more than n−k slots of some files, and then
delete them; in a small network, about as many subnets as it has and one day are enough. Whoever has a keeper's key and n hosts can have a new store acknowledged on those hosts alone. Nothing warns of either. Guard the keepers' keys, and keep a
second copy elsewhere of anything that an attacker would pay a few thousand dollars to destroy.
