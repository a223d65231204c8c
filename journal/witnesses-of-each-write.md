# Witnesses of each write

## The problem
Hosts heard how far the catalog had come up to ten beats after a write was acknowledged, and only hosts in reach did. So keepers whose disks went back could not always tell that from a restart
([B55](bugs/b55-the-admins-word.md), [B900](bugs/b900-a-moments-rollback-hides-one-version.md)). `not_found` needed hosts with two thirds of the seats to answer, and a name's head needed none
([B1701](bugs/b1701-a-replaced-keeper-serves-an-old-version.md)). Counting by seats also gave a say to guests, and to hosts that had left.

## The rule
A write needs half of a short list of hosts to save a mark. Belief needs a quorum that overlaps any such half. The list changes only while that quorum answers.
`keeper/witness` has the calls, `view/witnesses.go` the counts, and `node/belief.go` says what each kind of answer needs.

## Options
| option | result |
|---|---|
| Give names the old rule, two thirds of the seats | Not built. At 8 of 24 with 40 hosts, n−k hosts have 40% of the seats, so names would stop within what the code promises to bear |
| 2(n−k)+1 witnesses, and a majority for both | Not built. It is the least that bears n−k, but a replaced keeper with a bare majority is believed |
| **2n−1 witnesses, one vote each. Half for a write, and all but n−k for belief, between a majority and two thirds** | Kept. Any n of them take stores. With a full list at 8 of 24 the quorums share 8 hosts, so 7 may lie or lose their disks |
| Wait only for the witnesses that are in reach | Not built. Stores would never stop, but a write during a large outage would again leave no trace on the hosts that a backup asks |
| Count the heartbeats of all keepers, and make no other calls | Not enough. A keeper that is cut off takes its share of the witnesses' answers with it, so a keeper that is short of answers asks the rest itself |

## What went wrong on the way
- The list first changed if its quorum had answered *lately*. Under a short deadline hosts are given up before their last answers expire, so a keeper that had lost every witness chose new ones. It now needs answers from that moment.
- At 2 of 4 there were seven witnesses, so on real processes the loss of three hosts in twelve stopped all names. A closed network now has up to 47 under any code. An open one does not, as free keys would fill the list.
- A dozen tests stored a file just after most hosts were stopped, which is now refused. For a while they ran `end-wait` first, or stopped the hosts in turn. They now have [witnesses of their own](taking-back-excuses.md#the-tests-that-the-witnesses-had-loosened).

## What they did not replace
Three older checks were taken out, to see whether the witnesses had made them needless. All three were put back.

| check | without it |
|---|---|
| A later version on the shelves (`isOvertakenOnShelves`) | `TestANameThatABriefRollbackForgotIsListedAndRemembered` fails. Hosts of release 0.1.0 save no mark |
| The wait in a swarm with no file (`awaitsWitnesses`) | A backup takes stores beside the keeper that it was copied from |
| k hosts have answered lately (`isCurrent`) | No test of recovery or names failed. But it alone keeps a keeper that has been cut off from telling a host that its trash may go, and that must not wait for witnesses |

## Cost
- Each batch of stores waits for one more round trip and one sync, at the median of up to 47 hosts. Stores that overlap share those calls. The witnesses bear that traffic, whatever the size of the network. It was not measured.
- With over half of the witnesses gone at once, stores wait for them or for `end-wait --yes`. That goes beyond the scope of P28 ([B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md)).
- With fewer than a quorum, names' latest versions are `unavailable`. If those hosts are gone for good, the catalog must be given up as lost, and each name resumed.

## What is left
- The admin can run `end-wait` at new keepers while the old ones still have their quorum ([B21](bugs/b21-second-catalog.md)), or put the witnesses' disks back too (B55).
- With up to 2(n−k)+1 witnesses, the quorums may share one host, so one that lies or has an old disk can hide a loss. The shares by seats had a sixth to spare.
- A version can be read between its commit and its mark.
- A host of protocol 2 answers without saving the mark, and is counted.
