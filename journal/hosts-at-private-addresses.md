# A host at a private address only stands in, in a public network

## The problem
A keeper had a public address, and five hosts reached it from 10.0.0.x, as in one office or cloud network. They joined under those addresses, and took five of a file's six seats.
`stat` said `whole`, nothing warned, and a reader outside got exit 4 ([B2783](bugs/b2783-hosts-on-the-keepers-network.md)).

## What such a host counts for
| option | why not |
|---|---|
| A warning | The file is still acknowledged, and still cannot be read |
| Treat it as a guest, with at most 8 seats of 24 | An outsider's file would survive 8 losses, where 16 are promised. An open network has no such limit |
| Refuse its join | One that holds seats already could not report a new address, and its slots would be lost to repair |
| **It counts as leaving,** as one with only IPv6 does | Chosen |

Only the last was built. A leaving host gets no shelf from a store, is still proved and read from, and frees a shelf only after it has challenged a successor. None of that needed new code.
But leaving alone flatters: its slots count as held, and its copy acknowledges a duplicate. So a holder that is *out of reach* also makes its slot `suspect`, is a stand-in, and is no successor for a stray.
Those three now hold for a host with only IPv6 too.

What counts is where a keeper last reached the host. So a name is judged by where it leads, and a host that moves is judged again within a beat. Loopback, link-local, RFC 1918, 100.64/10 and fc00::/7 are all private.

## Being out of reach is not asking to leave
We first took the two for one state, and so no repair went to such a host ([B2881](bugs/b2881-no-repair-onto-a-private-address.md)). The host's record now has `Stays`, which says that it has not asked.

| option | why not |
|---|---|
| Keep its standing `good`, and let only the view know | A keeper that cannot yet look up the keepers' names goes by the record. Every count of good hosts (room, limits, witnesses) would need an exception too |
| Gossip its wish to stay | The swap could not be conditional on that |
| **A flag in the record** | Chosen, and the only one built |

A host that stays is like one that sheds all its shelves: it fills its own holes first, and its silence puts its shelves at risk.
Repair draws it in a last tier, after guests, and never for a good shelf. Once hosts have held a repair up, it is drawn like any other, or free public keys could keep the shelf from it.
Such holders confirm a silence only when no other holder answers. They may share the keepers' uplink, so its failure can then have the hosts outside declared gone, as at ba470c3f. That destroys nothing.
No stray is handed over to such a host, so a network that has only these gathers strays.

## Which networks are public
Key 16 of the set says so. `holdfast scope` signs the admin's choice, which then stands. Until then:
- If all keepers have IP addresses, `init` and every later set go by those.
- Otherwise the set says nothing, as in every released network, and the keepers look each other up. So an upgrade needs no signature, and stops no private network.

`init` looks up no name, since that may lead nowhere yet, or elsewhere from the admin's machine. IPv6 decides only where no keeper has IPv4, since a home router gives public IPv6 to a wholly private network.

A private network has no finer scopes. To shut loopback hosts out of a LAN could stop stores at an upgrade, and a host that calls from the LAN may not name loopback anyway (P68).

## What is left
- **Names that are private only from inside.** If every keeper's name leads to a private address on the keepers' machines, they take the network for private. `status` warns once a host with a public address has joined.
  We did not let that host decide, since keys are free.
- **A file with fewer than k slots outside** cannot be rebuilt there, since a rebuild pulls, and no file passes through a keeper ([B2784](bugs/b2784-no-rebuild-out-of-a-private-network.md)).
- **A public address behind a firewall** that lets in only the keepers is [B172](bugs/b172-a-host-serves-only-keepers.md).

## A rebuild that waits for hosts outside
`TestALostSlotIsRebuiltInsideIfNoHostOutsideCanReadTheOthers` missed its deadline in about one run of ten, with 30 hosts outside. We first blamed the draw, but to prefer the host inside changed nothing: 5 runs of 48 failed.
That host had been asked in time. It then spent 10 s or more, of a deadline of 20 s, on dials that got no answer. Moves that failed leave strays on the hosts outside, and those are listed as sources.
For a while the test was made lighter, by having those calls fail at once. It has its timeouts again.

A holder at a private address is doubtful, as every stray is, so a rebuild drew among them all, and waited for one source of each seat at a time. With 25 silent strays for each seat, one small file took 6 s of a grace of 4 s.

| option | result |
|---|---|
| Once a rebuild has stalled, ask one more source of each seat at every review | 9.6 s in one run. Reviews grow further apart |
| Rank the source that is named first for a seat, which is its holder, before the doubtful ones that follow | Chosen. Under the grace in 20 runs of 20 |

A repair that only hosts in reach have held up now also asks one inside first. Among 1,000 stalling hosts the draw had reached it after 29 min 35 s, and it is now asked within 20 minutes.
With both changes the test passed 60 runs of 60, against 14 of 16 just before. They were not run apart. A slot that only one of dozens of silent strays has is still found late.
