# The network's key signs the set of keepers, the code and the deadline

- **Problem.** A keeper's certificate was valid for ever, so a removed keeper could still give any order. Any keeper could also set a host's
  deadline and a client's erasure code.
- **Options.** Revoke the key on removal; let certificates expire; or have the network's key sign a numbered *set* of keepers, code and deadline.
- **Choice.** The set. Nodes save the newest and obey nothing else. What a removed keeper had signed on the shelves still counts.
- **Figure.** A set of three keepers takes under 200 bytes.

## How we knew
In a test swarm we added a keeper, never ran it and removed it. Its key could still wipe every shelf. Two tests showed the causes before the
change: after `keeper remove`, the keeper still took that key's order; and a client that was told "1 of 2" offered its file as 1 of 2.

## The options
None of these was measured. They were weighed on paper.

| | for | against |
|---|---|---|
| revoke the key on removal | revocation already existed | it invalidates every label and seal that the keeper signed, so a catalog lost in the next period could not be rebuilt. It says nothing of code or deadline |
| certificates that expire | no message to spread | clocks must be right, and the network's key must be brought online on a schedule |
| a signed set | covers all three; the key is needed only for a change | a node that has not heard obeys the old set |

## Decisions within it
**A new keeper must work before all have heard of it.** Otherwise it pings a host, is refused, and takes the host for silent. It could show
its set when refused, but etcd's ports have no such step, and a client carries its tickets to hosts that it never calls. So its certificate
names the set that added it, and a node with only earlier sets obeys it. That grants nothing new, as the keeper could show that set.
`keeper add` therefore needs no running keeper.

**The set is not in the catalog,** though revocations are. It decides who may connect to etcd, and a member is often removed when there is
no quorum. Each keeper saves it in a file.

**Invitations carry the set.** Otherwise a keeper could give a new node any older set, with its older deadline. To keep them short it has a
bare signature, and no certificate.

**When no keeper answers,** `keeper remove` changes the network's folder all the same, since replacing dead members starts there. It exits with
`unavailable` and says that the key may still work. `keeper announce` finishes the job.

**Two sets with one number** come from two copies of the network's folder. All nodes break the tie in the same way, and prefer the set with
fewer keepers, so that an addition does not undo a removal. That is not enough, since the old copy's next set would win. So a folder keeps
every set that it has signed, and the commands refuse when the swarm has one that it lacks. An old copy that signs while no keeper answers,
and gets ahead of the swarm, can still undo a removal through a keeper that it adds.

**The set names one code for new files, and lists the earlier codes.** Were a client to choose among signed codes on a keeper's advice, the
keeper would choose the weakest. The earlier codes are listed because a recovery scan must wait for the smallest k that any group has, and a lost
catalog does not know it.

## Wrong guesses
- We thought that reading a removed keeper's labels was harmless. But nothing dates a signature. With one host of its own, the key could
  sign a label with an unknown mark, and take a seat as if the catalog had forgotten giving it; or start one recovery scan after another.
  Such labels and marks now displace no holder once the scan is over. They can still add junk groups, until the key is revoked.
- We thought that cutting a removed keeper off from etcd would end its session. A stolen key can write one that has no lease, and keep its
  share of the hosts, and nobody would then tell those hosts of the removal. The other keepers now end such a session.
- A client that always asks the same keeper never hears that this very one was removed. It now asks a second keeper, once a grace.
