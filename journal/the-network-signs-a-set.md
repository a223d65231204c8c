# The network's key signs a set

**The problem.** A keeper's certificate was good for ever, so a removed keeper could still give any order. And any keeper set a host's deadline and a client's code.
**The options** were to revoke on removal, to let certificates expire, or to have the network's key sign a numbered set of keepers, code and deadline.
**We chose the set.** Nodes save the newest and obey nothing else, and what a removed keeper signed on the shelves still counts. A set of three keepers takes under 200 bytes.

## How we knew
The key of a keeper that was added, never ran and was removed wiped every shelf of a test swarm. Two tests showed the causes before the change: after
`keeper remove`, the keeper still took that key's order; and a client that was told "1 of 2" offered its file as 1 of 2.

## The options
None of these was measured. They were weighed on paper.

| | for | against |
|---|---|---|
| revoke the key on removal | it existed | it voids every label and seal that the keeper signed, so a catalog lost in the next period could not be rebuilt. It says nothing of code or deadline |
| certificates that expire | no message to spread | clocks must be right, and the network's key must come out of its safe on a schedule |
| a signed set | covers all three; the key is needed only for a change | a node that has not heard obeys the old set |

## Decisions within it
**A new keeper must work before all have heard of it.** Otherwise it pings a host, is refused, and takes the host for silent. It could show its set when refused, but
etcd's ports have no such step, and a client carries its tickets to hosts that it never calls. So its certificate names the set that added it, and a node with only earlier
sets obeys it. That grants nothing new, as the keeper could show that set. `keeper add` therefore needs no running keeper.

**The set is not in the catalog,** though revocations are. It decides who may connect to etcd, and a member is often removed when there is no quorum. Each keeper saves it in a file.

**Invitations carry it.** Else a keeper could give a new node any older set, with its older deadline. To keep them short it has a bare signature, and no certificate.

**When no keeper answers,** `keeper remove` changes the folder all the same, since replacing dead members starts there. It exits with `unavailable` and says that the key may
still work. `keeper announce` finishes the job.

**Two sets with one number** come from two copies of the network's folder. Nodes choose alike, and prefer fewer keepers, so that an addition does not undo a removal. That is not
enough, since the old copy's next set would win. So a folder keeps every set that it has signed, and the commands refuse when the swarm has one that it lacks. An old copy that signs while
no keeper answers, and gets ahead of the swarm, can still undo a removal through a keeper that it adds.

**One code, and the former ones.** Were a client to choose among signed codes on a keeper's advice, the keeper would choose the weakest. The former codes are listed because a survey must
wait for the smallest k that any group has, and a lost catalog does not know it.

## Wrong guesses
- We thought that reading a removed keeper's labels was harmless. But nothing dates a signature. With one host of its own, the key could sign a label with an unknown mark, and
  take a seat as if from lost history; or start one survey after another. Such labels and marks now contest nothing once the survey is over. They can still add junk groups, until the key is revoked.
- We thought that cutting it off from etcd would end its session. A stolen key can write one that has no lease, and keep its share of the hosts, whom nobody would then tell. The others now end it.
- A client that always asks the same keeper never hears that this very one was removed. It now asks a second, once a grace.
