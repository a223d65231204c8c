# Placing shelves on invited hosts

## The problem
Keys and addresses are cheap, so the keepers cannot tell one owner's hosts from many volunteers'. They used to guess from dates: hosts that had joined by the first store were
*founders*, and hosts under a day old were limited. That lost files to a stranger who came early ([B44](bugs/b44-free-keys-take-new-files.md)) or waited a day
([B54](bugs/b54-one-owner-many-hosts.md)). It also refused honest stores when the dates were wrong ([B754](bugs/b754-a-false-date-makes-founders-newcomers.md)) or the older hosts had died
([B262](bugs/b262-stores-wait-for-hosts-that-are-gone.md)).

In a closed network, all but (n−k)/2 of a group's seats now need a host with a voucher. This entry is about the keepers' side: how they place, repair and admit under that rule, without
letting it cost a repair its deadline. The figures are for 8 of 24. They come from the tests named, on fake time, or from arithmetic. Nothing here was measured at scale.

## New groups
The draw puts all hosts in one order, as before. It fills the 16 invited seats first, and then the other 8 from all who are left.

A first trial drew all 24 together, with a quota for guests, and sorted them afterwards. Guests on many addresses then tightened the limit for each machine until the invited hosts could fill no group.
So the limits come from the invited hosts alone. But with only 16 of those, a limit worked out for 24 seats is no limit at all. It is therefore worked out for as many seats as they can fill, and
guests can loosen it only if no group can be filled without them. Filling the invited seats first also keeps guests from using up a region by claiming its label (`TestGuestsTightenNoLimit`).

## The limit on one invitation
With three or more invitations in use, none gets over n−k seats. An invitation is in use while it has a host in good standing, so dead ones do not count. The hard case is one large invitation
beside two with a host each, where no group fits.

| option | result |
|---|---|
| Count an invitation only once it is large, or drop the limit when no group fits | The limit goes just when it is needed: a leaked invitation is the large one, and the honest hosts need only be full or cut off. Not built |
| Keep the limit for stores and repairs | Two tiny invitations stop repair, and so does a leaked one whose hosts never finish. Not built |
| **Keep it for stores; let repairs exceed it, and undo that promptly** | A refused store loses nothing, and the refusal names the invitation and the number of hosts that are missing |

The limit alone does not stop the holder of a leaked invitation, who can bring guests too: 16 seats and 8 make all 24. So draws first try to count the guests' seats towards every invitation's limit.
Beside two invitations of four hosts, 1,000 hosts of one invitation and 100 guests then get 16 seats together. That is only a preference. Beside two invitations of one host, they get 22, since
we would not refuse a store that the stated rule allows (`TestWhatOneInvitationGetsOfAGroup`).

The first version owed the older hosts their seats without regard to this limit. Beside one old invitation, two new ones then had to fill 8 seats and were allowed 4 as newcomers, which would have
stopped stores for a day (`TestTwoNewInvitationsBesideAnOldOneStopNoStore`).

At 12 of 16, three invitations with four seats each could never fill 14 invited seats. There the limit begins with the fourth invitation.

## Stand-ins
A *stand-in* is a guest in an invited seat, or a host beyond its invitation's limit. At worst it deletes its shelf, which leaves the seat as empty as it was. So a stand-in is always better than
a lost shelf, and never better than a good one. The rest follows from that.

- Only a shelf that lacks slots goes to a stand-in. A host that is leaving waits for a proper successor. If its own invitation is over the limit already, another host of the same will do.
- An older shelf of an invited seat is neither handed to a guest nor removed from the trash.
- A group with a stand-in gives no ticket, takes no commit, answers no offer of a duplicate, and gets no witness's word.

When should a repair take one?

| option | result |
|---|---|
| When the group is down to k slots, as in the first trial | With the invited hosts full, 15 losses would all miss their deadline |
| At the first step of the seat's clock, after 3 minutes at most | In a storm most seats wait longer than that for busy hosts. Idle guests would take them, and each shelf would be rebuilt twice. Not built |
| **At once if no proper host is left to try; else after half the deadline, or after one step at k slots** | The stand-in is asked at once, within 5 minutes if the only proper host stalls, and after 15 if it is busy for ever (`TestWhenARepairTakesAStandIn`) |

The preference can be turned against us: guests, or the one invitation that is under its limit, can offer host after host that never finishes. So once hosts have held a repair up for half its deadline,
it draws from all invited hosts alike (`TestHostsThatNeverFinishCannotKeepARepairFromTheOtherInvitation`).

The first trial replaced a guest as it would spread out a crowded group. That waits six hours for the swarm's shape to settle, moves one seat of a healthy group at a time, and
passes over hosts under a day old, which are just those that an admin adds on seeing the warning. A stand-in's shelf is now moved like that of a leaving host, last in the queue. Each keeper scans its
groups every 90 seconds, and takes up to 4,096. These moves are left out of the backlog by which keepers recognise a storm, or closing a network would look like the loss of two thirds of it.
One arrangement is not undone: [B825](bugs/b825-an-invited-host-in-a-guests-seat.md).

## New hosts
Founders, the date of the first store and hosts that the admin had given up are all deleted. One rule is left, for every network: while k older hosts in good standing hold files, hosts under a day
old get at most n−k seats. In a closed network only invited hosts count as older, or day-old guests could stop a young network's stores. The first trial exempted invited hosts, which left a network with
one invitation no time to notice a leak.

This has two costs. No host is set apart during a network's first day, where founders used to be. And if all but k−1 older holders are cut off for a grace, new hosts can take whole files.
In an open network those are anyone's. In a closed one they need a leaked invitation.

## A keeper that reports false proofs
Invited seats keep a stolen key from taking files, but while it is in the set it looks after a share of the hosts. It could call them all good until churn had emptied their groups.
So in each period the other keepers challenge 1% of its shelves between them (`audit/spotcheck.go`). If each challenged 1%, ten keepers would do 9% more proofs; shared, it is 1% however many they are.
A loss that a spot check finds is recorded, and that host is checked again in every beat until it passes. A host that does not answer loses nothing, since one keeper's path to it may be at fault.
After a deadline of that, `status` names its keeper. The admin must then remove the key, and `status` shows the warning only when the keeper that made the check answers it.

## Admission
A guest's link and disk are its own word, and it may not rebuild two thirds of the shelves.
- **Links.** The swarm's capacity is at most the invited hosts', divided by their part of the shelves, which counts as two thirds at least. So guests add half at most, whatever they claim.
- **Room.** The guests' free room counts only towards the reserve for their own shelves. If they hold more than a third of all seats, the surplus is owed by the invited hosts. That is a lower bound
  on the stand-ins, which costs no scan of the groups.
- **Weights.** The typical disk and link are the invited hosts'.
