# Signed sides, in place of a limit on each invitation

## The problem
Whoever has a private invitation can add any number of invited hosts. Up to ba470c3f, keepers gave no invitation over n−k seats of a group once three had hosts.
That rule was inferred from the hosts in good standing, and only keepers applied it. So an outage switched it off ([B2590](bugs/b2590-an-outage-lifts-the-limit-on-an-invitation.md)),
and a stolen keeper's key ignored it ([B1717](bugs/b1717-clients-do-not-check-the-limit-on-an-invitation.md)). Guests got round it too: 16 seats and 8 guests of one owner passed.

## The rule
The admin's set puts each invitation on a side. Seat i belongs to side i mod m, for the first k + ⌈k/(m−1)⌉ seats, so the other sides have k seats whichever one is left out.
It is part of `Trust.MaySit`, which needs only a seat's index and one voucher. Clients apply it at a store, and hosts at a handover.

| code | sides | seats that belong to one | guests' seats |
|---|---|---|---|
| 8 of 24 | 2 | 16 | 8, as before |
| 8 of 24 | 3 | 12 | 8 |
| 2 of 4 | 2 | 4 | none |
| 12 of 16 | 2 or 3 | too few: refused | |
| 12 of 16 | 4 | 16 | none |

## Options
| option | what we found |
|---|---|
| The client counts vouchers | Tried for B1717. Hosts that show none pass as guests: acknowledged in three runs of three. A thief can also move seats after the store |
| Count gone and banned hosts' invitations too | Tried. It ends B2590, but not B1717 |
| Exactly two sides, with the first k seats and the next k | The first trial. It needs n ≥ 2k, so 12 of 16 would lose the protection that four invitations gave it. At 2 of 4 it left the last seat to guests, and one side with a guest had three |
| **Any number of sides, in turn** | Kept. It is one formula more, and a seat's side does not depend on the code |
| List every invitation in the set | Not built. `invitation add` would need the keepers. An invitation that is not listed is on the first side, which is as safe |

## Who says that there are none
`init` signs that there are no sides, which with one invitation is all the protection that there was. `invitation add` refuses a third until the admin has signed sides or given `--no-sides`,
since at that point the old limit would have begun by itself. So a new network never infers anything.

An older set says neither. If three invitations have *ever* had a host in such a network, it takes no new file until the admin signs. Host records are never deleted, so no outage or ban changes that.
Our first plan was to stop there. But repairs would then have drifted towards the largest invitation, which is less protection than before. So `planner/unsigned.go` keeps the old limit for repairs in that state.
With one or two invitations nothing changes.

A catalog that was lost cannot count, so it too waits for the admin ([B2880](bugs/b2880-a-lost-catalog-forgets-an-invitation.md)). Only keepers know of the wait.

## The moves after signing
A host in another side's seat is a stand-in, like a guest in an invited seat. Its replacement goes last in the queue, and yields to lost shelves. About half of the seats that belong to a side move once, if the sides are of one size.

Order matters. If A has 16 seats and B has 8, and a B host in one of A's seats is replaced first, the file depends on A. So such a move waits until the other sides have a seat to spare, which the opposite moves bring about.
With exactly 8 on each side no move can go first. One seat of each side then moves at once, if both have a host ready and the group needs no repair.
Between the two swaps one side has 7 seats. Its eighth slot is still on the old host, as a stray or in the trash, for a day at least. To swap both seats in one write would close that gap, and was not built.

On real processes at 8 of 24, two groups lay on 24 hosts of one invitation, and a second had 9 idle hosts. Signing moved 16 shelves within 4 s, and `status` counted both groups as exposed until then.
With all 24 killed, the six files came back whole. That was one run.

## What it costs
- Each side needs hosts and room for its seats: 8 hosts and a third of the bytes, at 8 of 24 with two sides. Admission goes by the side that has least, in room and in links.
- A host of the right side that has another seat of the group cannot replace a stand-in ([B825](bugs/b825-an-invited-host-in-a-guests-seat.md)). A side with barely enough hosts can therefore keep a warning.
- A client that has not heard of a *change* of sides refuses right hosts until it next asks a keeper for the set.

## What is left
A node that has never seen the set. A stolen invitation of each side. A repair's stand-in, for which no host frees a slot, and of which `status` warns.

## Promises
| | was | is |
|---|---|---|
| P93 | Once three invitations have hosts, none gets over n−k seats of a file. Revoking one loses no file. Scope: as for P92. | Once the admin has signed sides, no side gets over n−k seats of a file, even with the guests. Clients and hosts check that for themselves. A network gets a third invitation, or stores with three after an upgrade, only once its admin has chosen sides or none. Revoking one loses no file. Scope: as for P92, and a host of another side stands in likewise. |
| P243 | A closed network takes stores once 24 hosts have joined, 16 of them invited. | The same, and "and 8 on each side if it has two". The rest is unchanged. |
| P254 | With three or more invitations, a store that lacks k hosts outside the largest is `busy`. | A store is `busy` while a side lacks hosts or room for its seats. The rest is unchanged, and it adds that `status` says when one invitation could take a file. |

## The judge
Each seed with three or four invitations now has sides, and half of those with two. `placed` has a new demand: no store is acknowledged with a guest in an invited seat, or with a host in another side's.
`not-robbed` excuses a stand-in's lost seat only if a proper host took it, where any other invitation's would do before. `progress` excuses a refusal while one side has too few fit hosts.
No seed signs sides in the middle of a run: `keeper/tests/members/sides_test.go`, the check's scenario `sides` and the archive of ba470c3f test that.

Seeds 375 and 472 then broke `settled`: shelves were still moving at the end. In both, a stand-in held a seat whose side had only liars free, and keepers went on offering it to them, with back-off.
Nothing promises that they stop, so the judge was wrong. It now excuses one move for each such seat, and none where an honest host of the side is free.
We first said that keepers could not know those hosts for liars. In seed 375 they did, and the bans were waiting for the admin: [a second reading](a-second-reading.md) found that, and narrowed the excuse.
