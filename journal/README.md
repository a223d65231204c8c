# Journal

There is one entry for each design decision. Each opens with the problem. Then it gives every option that
was tried, with its measurements, what failed, and our wrong guesses. [Performance](../docs/performance.md) has the figures that were reached.
Some commits that older entries name are not in this history.

Language models wrote the code and this journal, and made every review, second check and attack that it records. "We", "I", "the author" and "a second model" all mean such models.
The *capacity model* is something else: a program that simulates a large network.

[Bugs have an index of their own](bugs/README.md).

## Start here
Twelve decisions shape the system. The first five are its structure, the next four keep anyone's word from destroying a file, and the last
three are how we know that it works.

| entry | in short |
|---|---|
| [Repair must be cheap in bytes](repair-must-be-cheap-in-bytes.md) | The erasure code, and no scheduler, decides whether a lost region heals in 30 minutes. The links allow 20 with ours, and 84 with Reed-Solomon. |
| [Files share sets of hosts, and repair moves whole shelves](files-share-host-sets.md) | A storm is then 1.2 million decisions instead of 72 million. |
| [etcd holds only what needs agreement](etcd-holds-only-what-needs-agreement.md) | etcd cannot hold 60 million files, so each keeper derives its own index from packing lists. |
| [The catalog can be rebuilt from the shelves](the-shelves-are-the-archive.md) | Keepers that have lost every disk get the catalog back from the hosts, by code that runs all the time. |
| [Silence moves slots, and only wrong bytes ban](covering-is-not-accusing.md) | A slow host and a liar look alike, so replacing a slot and blaming its host are separate decisions. |
| [A host keeps what it has proved](a-host-keeps-what-it-has-proved.md) | No packing list, upload or rebuild can free or overwrite a proved slot. |
| [A host gives up a shelf only after challenging its successor](a-host-hands-its-shelf-over.md) | A keeper's word alone cannot make a host drop a shelf. |
| [The client checks a store for itself](the-client-checks.md) | A store is not acknowledged on a keeper's word alone. |
| [A keeper checks a complaint by reading from the host itself](a-keeper-reads-for-itself.md) | Keys are free, so no vote of hosts can ban another host. |
| [`status` watches how old the proofs and losses are](watching-the-result.md) | The causes of a stalled repair cannot all be listed, so `status` watches the result. |
| [Checking the promises from outside, by the bytes on the disks](promise-check.md) | An outside checker compares what clients were told with the bytes on the disks. Every bug that it found is here. |
| [A simulator that replays](a-simulator-that-replays.md) | The real nodes run under a seeded scheduler, so every failure can be run again exactly. |

## Terms
The product's words are in the [glossary](../docs/design.md#glossary), and its timers, such as the beat, the grace and the period, are in
[the design](../docs/design.md#timers). The journal also uses these:

| term | meaning |
|---|---|
| the target | the size that we design for: 40,000 hosts on 100 Mbit/s, 60 million files and 2 PB |
| the brief | the requirements that the project began with |
| a bar | a figure that we set out to reach |
| a storm; the calm | the repair that follows the loss of a region, 5% of the hosts; the time before that loss |
| heal time | the longest that any slot takes from its loss until a new host has proved it, often given as a share of the deadline |
| weight | how much each host holds in a storm, in deadlines of its link's traffic. *True weight* is the target's |
| a drill | a test or benchmark on a whole swarm: see [Testing](../docs/testing.md) |
| a seed | one run with random faults, named by the number that they are drawn from |
| the checker | what compares a run's record with the promises. Names such as `repaired` and `not-robbed` are [its checks](../internal/drill/verdict/doc.go) |
| to trickle; to stall | to send so slowly that a reader gets nothing in time; to answer pings, but not challenges |
| a probe | a read or a ping that tests a host. A *routine* probe is a read that no complaint has caused |
| a strike | an offence of sending wrong bytes, which the code calls a lie. Three ban a host |
| a session | a keeper's lease in etcd. A keeper without one does no work |
| the recovery scan | the time after the catalog may have lost writes, in which keepers collect the hosts' inventories before they repair |

An entry describes the code as it was then, so it may name files that have since moved. Its opening says if a later decision replaced it.

## Recovering from a lost or old catalog
| entry | in short |
|---|---|
| [A keeper that restarts with an old or empty disk](keeper-with-an-old-disk.md) | It catches up before it votes or answers. |
| [A keeper must not depend on its own name, or on one name server](keepers-and-their-names.md) | It calls its own member locally, and passes over a silent name server. |
| [Reading who had a seat from a signed assignment](a-shelf-keeps-its-assignment.md) | One pure function gives each seat to the highest assignment. |
| [Packing lists follow the shelves, and only grow](lists-follow-the-shelves.md) | A file that k shelves prove joins its list at any time. |
| [When a keeper may say `not_found` after losing its catalog](waiting-for-hosts-by-seats.md) | Keepers first hear from the hosts of nine tenths of the seats. |
| [What a lost catalog forgets](what-a-lost-catalog-forgets.md) | Bans, offences and the schedule of challenges, and the bugs that came of forgetting them. |
| [Only a catalog that was never lost says `not_found`](not-found-only-if-never-lost.md) | After a loss nobody can prove that a file is absent, so one rule replaced many conditions. |
| [Witnesses of each write](witnesses-of-each-write.md) | A few hosts save a mark before a store is acknowledged, and the catalog is believed only while enough of them answer. |
| [Writing a lost catalog's seats together](writing-seats-together.md) | One write for each seat would take over half an hour at the target. |
| [Names: which version is the latest](names-after-a-loss.md) | After a loss a name is unavailable until its operator resumes it. |
| [Names: a lost node is a gap](a-lost-node-is-a-gap.md) | Its keys are unavailable, all others are read, and only the owner fills or deletes the range. |
| [Names: how hosts can say that a version was committed](commit-notes.md) | The writer signs a note, hosts save it before the acknowledgement, and rebuilds copy it. |
| [Reads without keepers](reads-without-keepers.md) | A reader asks every host, and finds them by signed pages. |

## Formats and disks
| entry | in short |
|---|---|
| [The format of a slot](slot-format.md) | Stripes, the Merkle tree, and what a proof holds. |
| [Formats that can grow](formats-that-can-grow.md) | Numbered fields, unknown rows, and a network's ID that is not its key. |
| [Changing a shelf in place, safely across power cuts](changing-a-shelf-in-place.md) | The order of writes, tested by a power cut at each. |
| [Keeping secrets out of the archive](keeping-secrets-out.md) | A file is judged by its name and its opening, so no key leaves and no transaction can have its block refused. |
| [Making `put --remove` safe](removing-a-stored-file.md) | A file is deleted only once its ID is on a synced list and nobody is writing it. |
| [Kinds of entry](kinds-of-entry.md) | Parts, lists and versions fit in the 81 bytes of a file's entry. |
| [Files of any size, in parts](files-in-parts.md) | Parts are subtrees of the file's BLAKE3, so its content ID stays the same. |
| [A crowd on one file](a-crowd-on-one-file.md) | Readers take parts in a random order, and ask hosts for their queues. |
| [Names: the listing](names.md) | How paths are listed, and small files packed. |
| [Removing, dating and mirroring](removing-and-mirroring.md) | How paths are removed beyond the quota, versions dated, and a folder mirrored in one version. |
| [Each interface, timed](each-interface-timed.md) | The pieces of a multipart object are begun early. Wider pipes showed no gain. |
| [The figures of release 0.2](figures-of-release-0.2.md) | Every run beside release 0.1, what got slower, and the figures of earlier builds. |
| [Upgrading from the first release](upgrading-from-the-first-release.md) | Old data must open for ever, and old programs need not work. |
| [Stamping folders, and one migration](formats-of-folders.md) | An older program refuses newer data, and the catalog is converted once, at opening. |
| [Paths that a disk takes for one](paths-that-a-disk-takes-for-one.md) | A restore must not succeed with a file missing. |

## Hostile hosts, operators and keepers
| entry | in short |
|---|---|
| [The network's key signs the set of keepers, the code and the deadline](the-network-signs-a-set.md) | A removed keeper can give no more orders. |
| [An old copy of the admin's folder takes the newest set](an-old-folder-takes-the-newest-set.md) | A backup goes on from where the lost folder stopped, and undoes nothing. |
| [The trash, `untrash` and `purge`](the-trash-and-the-ways-out.md) | A week in which to undo an attack. |
| [One table of offences and one probe, but not one limiter](one-table-and-one-probe.md) | What was merged, and what had to stay apart. |
| [Repair must not feed itself](repair-must-not-feed-itself.md) | One stall is one offence, dismissals pause, and test reads keep to a share of a link. |
| [Trust in the catalog is one package](trust-in-one-package.md) | Private state, a table of transitions, and callbacks given at construction. The keeper grew by 1%. |
| [One table of shelves](a-table-of-shelves.md) | One row and one state for a shelf, one key for a group's spares, and what was left apart. |
| [Standbys](standbys.md) | A host that was only away gets its seat back with no transfer. Why that ends no bug of robbed hosts. |
| [One clock in the catalog](one-clock.md) | It counts only time that keepers have watched, and is never set forward. |
| [A term is part of the entry](terms-in-the-entry.md) | Why only the writer gives a term and only a host reads it, and what a temporary twin once passed for. |
| [Trying to make a permanent file expire](trying-to-end-a-permanent-file.md) | What was tried with a keeper's and an operator's key, the one wrong answer that it found, and what was not tried. |
| [How a term ends](how-a-term-ends.md) | A group ends by an empty record, and the inventories do the rest. What room that takes, and why old records can go. |
| [Bans pause when there are too many in a day](a-pause-in-bans.md) | A bug cannot ban the whole swarm. |
| [Writing off a wrongly encoded slot](writing-off-a-slot.md) | Only on bytes that a keeper has checked. |
| [Fingerprints: the keeper checks a file's encoding at the store](fingerprints.md) | A short sum from each host shows whether the slots belong together. |
| [An operator cannot choose a file's hosts by trying again](no-second-draw.md) | Hosts follow from a secret of the keepers. |
| [A region's limit on seats follows its share of the machines](a-label-earns-its-share.md) | Inventing regions wins no more seats. |
| [`stat` and `verify` must tell a true copy from a false one](health-belongs-to-a-root.md) | Anyone can store other bytes under a content ID. |
| [Many false entries under one content ID, and revocation lists that diverge](false-entries-and-forked-lists.md) | Look-ups come in pages, and revocations are merged. |
| [Bounding what a stranger can cost a keeper](what-a-stranger-can-cost-a-keeper.md) | Pings, joins and calls have one budget. |
| [Bounding what an operator can use up](what-an-operator-can-use-up.md) | Quotas, tickets and waits. |
| [Seven reviews that attacked the hosts' protections](getting-round-the-hosts-guards.md) | What each review broke, and the fixes. |
| [Attacks by hosts and operators on the rules for lists, bans and recovery](attacks-by-strangers.md) | Twelve attacks that worked, and those that did not. |
| [Invitations and vouchers](invited-seats.md) | Keys are free, so most seats go to hosts that can show an invitation. |
| [Signed sides](signed-sides.md) | A rule by seat, which the admin signs and clients and hosts check, keeps one invitation from taking a file. |
| [Placing shelves on invited hosts](placing-invited-hosts.md) | The limit on one invitation, and hosts that stand in so that no repair waits. |
| [Trying to break the four rules](breaking-the-four-rules.md) | Invited seats, `not_found`, gossip and fingerprints on real processes, and the seven bugs that showed. |

## Keeping repair going
| entry | in short |
|---|---|
| [A host at a private address only stands in, in a public network](hosts-at-private-addresses.md) | It counts as leaving, unless the keepers are private too, or the admin has signed that the network is. |
| [A keeper that cannot work gives its share to the others](a-keeper-gives-up-its-work.md) | A full disk or constant restarts no longer stop a keeper's share of the repairs. |
| [A keeper that falls behind queues its challenges, and reports the lag](a-keeper-that-falls-behind.md) | It refuses stores, and does not blame hosts for its own delay. |
| [When all keepers are cut off from most hosts](when-all-keepers-are-cut-off.md) | Hosts must confirm a large loss. |
| [No need waits for one that cannot be met](no-need-waits-for-one-that-cannot-be-met.md) | Seats that no host can take are searched from a budget of their own. |
| [A failed rebuild backs off the host, and not the shelf](whose-failure-a-move-is.md) | False claims to be rebuilding, and slow sources. |
| [Bounding how long lying rebuilders can delay a repair](a-turn-for-each-shelf.md) | The number of hosts that are tried doubles as time passes. |
| [A file that cannot be rebuilt must not delay the rest of its shelf](a-hole-and-its-neighbours.md) | The rebuilder leaves a hole and goes on. |
| [A review of every ignored error](errors-that-were-dropped.md) | What each means, and where it is reported now. |
| [Breaking each thing that a keeper needs](breaking-what-a-keeper-needs.md) | Three reviews that broke keepers under load, and what `status` said. |
| [Keepers gossip through etcd when their calls fail](gossip-through-etcd.md) | Repair goes on however the keepers are split. |

## Healing fast
| entry | in short |
|---|---|
| [The regenerating code, without inverting a matrix](regenerating-code.md) | What the code costs in processor time. |
| [Choosing whom to read from](choosing-sources.md) | Which hosts a reader or rebuilder asks, and when it asks another. |
| [Which rules for asking a spare host are needed](hedging-rules.md) | Each special case of `gather` was switched off in turn, and most turned out to be needed. |
| [A silent leader is replaced in under a second](a-silent-leader.md) | Followers elect early if a majority misses a leader that has been prompt, once in five minutes at most. |
| [One memory of slow peers](one-memory-of-slow-peers.md) | Waits follow the round trips seen, so a silent host or keeper costs a second at most. |
| [Data lanes for fast readers](data-lanes-for-fast-readers.md) | What brought warm fetches under the lane code back near the first release's speed. |
| [Sharing a host's link between proofs, reads, stores and repair](sharing-a-link.md) | Fair queueing, and measuring a link whose speed nobody gave. |
| [Admitting stores only while the swarm could still heal in time](admitting-stores.md) | The forecast of heal time, and what a swarm's age does to it. |
| [Healing a lost region: two attempts that missed the bar](healing-a-region.md) | Every run of both attempts, and why they missed. |
| [Rebuilding from 16 helpers instead of 15](one-more-helper.md) | What brought a region inside its bar, and what that costs. |
| [The lane code: one byte on the wire for each byte lost](the-lane-code.md) | A rebuild copies symbols, at the price of more disk. |
| [What helpers read for the shares that they send](what-helpers-read.md) | Stand-ins are most of it: how full disks multiplied them, and why they cannot be fewer. |
| [The default code and its shape](the-default-code.md) | The lane code at 8 of 24, and the figures of five shapes that lost. |
| [Keeping repair from doing its work many times over](checked-progress.md) | A keeper checks a rebuild's progress before it starts more hosts. |
| [The target's storm](the-targets-storm.md) | A benchmark with the target's mix of files and share of proofs. |
| [Readers' latency in a storm](latency-in-a-storm.md) | What queues in a slow link's modem, and where the uploads go. |
| [Asking for shares as the link has room](asking-as-the-link-has-room.md) | Why a rebuild's requests go out one at a time, and what else kept the modems' queues short. |
| [A storm of small files, byte by byte](a-storm-of-small-files.md) | How keepers made a storm slower, and why a region is no matter of order. |
| [Hosts on hard disks](hard-disks.md) | Planned and merged reads, turns at the disk, and the target's storm at its true rates. |
| [Test beds for healing on hard disks](test-beds-for-healing.md) | Modelled and emulated disks, and a swarm that has aged, all on one machine. |
| [Whole tiles](whole-tiles.md) | Longer batches and reads take 2 PB on modelled hard disks from 1.06 of the deadline to 0.69. |
| [Stand-ins by queue](stand-ins-by-queue.md) | Hedging wasted only 1%. Helpers report all of their queue, and gain nothing by a lie about it. |
| [Hosts filled level](hosts-filled-level.md) | A host's weight ends just past its part, which takes about 7% off an aged swarm's heal time. |
| [Where the time goes](where-the-time-goes.md) | The main job on sixty machines, phase by phase and seek by seek; what did not help; the forecast fitted to it. |
| [Outages in the model](outages-in-the-model.md) | What homes' outages cost, why standbys need room, and how they compare with surplus slots. |
| [Levelling the seats](levelling-the-seats.md) | A standby takes its seat back from a fuller holder. By the model, homes then admit 1.5 PB, and not 1.1. |
| [Admitting host by host](admitting-host-by-host.md) | Storms among unequal hosts outlasted the forecast, so keepers admit less. |
| [What the storm had lost](what-the-storm-had-lost.md) | Mostly the drill's own polls. The product heals 2% sooner. |
| [A forecast that storms do not outlast](a-true-forecast.md) | The allowances for links and audits, and the storms that they were fitted to and checked on. |
| [Emulating slow links for the storm on one machine](storm-links.md) | How the benchmark's links are capped. |
| [The storm on real machines](storm-on-real-machines.md) | 100 machines, real delay and slow disks: just past the deadline. |

## Scale and speed
| entry | in short |
|---|---|
| [Fitting a catalog of a million groups into one keeper](a-catalog-of-a-million-groups.md) | Disk, memory and the rate of writes. |
| [An index of files without a database](finding-a-file.md) | An index that is only appended to, and five times the look-ups. |
| [Saving a keeper's copy of the catalog without Pebble](saving-the-mirror.md) | A checksummed log. |
| [What a proof costs a keeper, and what more keepers add](what-a-proof-costs-a-keeper.md) | Copying cost nearly as much as hashing, and overloaded keepers lost their sessions. |
| [Shorter proofs, and no weaker](shorter-proofs.md) | A tenth fewer bytes and a quarter fewer seeks, with every cell of the body still sent. Eight proofs share a vector. |
| [One sum for a shelf](sums.md) | Secret tags that the erasure code carries. A review forged the first design in three ways. Too few keepers filled their links until they paced themselves. |
| [Trying to forge a sum](trying-to-forge-a-sum.md) | None of 1,170 false answers passed on real processes. An old sum outlasted its epoch, and a broken one forced proofs for free. |
| [A month of 40,000 hosts in the capacity model](a-month-in-the-simulator.md) | What weeks of churn do to placement and repair. |
| [Small files share a ticket](small-files-share-a-ticket.md) | One upload, sync and challenge for many files. |
| [Where the processor time of stores and fetches goes](where-the-processor-goes.md) | Copies, system calls and waking 40 processes. |
| [Stores near the floor](stores-near-the-floor.md) | Several stripes and parts at once, writing behind, and batches across keepers. |
| [Links and the storm, old against new](links-old-against-new.md) | Alternating runs: stores nearly three times as quick, and no gain in the storm. |
| [Hosts encode, so a store sends each byte once](hosts-encode.md) | Relays that can lose a block but not change one, and how a client chooses its way. |
| [The transport: HTTP/1.1 over mutual TLS, with our own pool of connections](transport.md) | Dead connections and hostile peers. |
| [Windows that follow the link](windows-that-follow-the-link.md) | Fetches borrow batches by rate and distance, which doubles their speed on 1 Gbit/s. |
| [Where the time of a large store or restore goes](where-a-stores-time-goes.md) | Each beside its limit. On 100 Mbit/s the link is full; above it machines wait for windows and shared hosts. |
| [A wider window for long relayed stores](a-wider-window.md) | 96 blocks, not 64, take one part from 26 to 35 MB/s on 1 Gbit/s. Its hosts' links allow 42. |
| [What a round trip of 60 ms showed](far-links.md) | Crowds, restores and dying hosts. |
| [Stores pass over silent hosts after a ping](stores-pass-over-silent-hosts.md) | No host loses a seat for it, and no operator chooses hosts by it. |
| [In a flood, offers wait at the keeper](a-flood-of-stores.md) | Tickets are given out no faster than hosts' links can take them. |
| [Stores give way to processors](stores-give-way-to-processors.md) | Nodes time their own wait for a processor, and keepers then keep few tickets at work. |
| [The slowest store](the-slowest-store.md) | A host that goes silent at its proof costs a second and a spare copy, not 30 s. |
| [Marks in place](marks-in-place.md) | A witness writes each mark over the older of two, and a store calls a quorum and two. |
| [Fewer round trips](fewer-round-trips.md) | The read of etcd runs beside the upload, and the second keeper is asked beside the commit. |
| [When a client gives up on a slow host or keeper](when-a-client-stops-waiting.md) | Telling slow from dead. |
| [Fetches that timed out with most slots sound](fetches-that-timed-out.md) | Five causes, all in the client. |
| [A host's memory](a-hosts-memory.md) | Readers wait their turn, so that a crowd cannot exhaust a host. |
| [Costs that show only at the target's counts](costs-at-the-target.md) | Six faults that small swarms hid. |
| [The target's counts on many machines](the-target-on-many-machines.md) | What 40,000 real hosts, a million groups and 32 keepers showed that one machine could not. |
| [Inventories carry labels](inventories-carry-labels.md) | A lost catalog gives seats by label, and counts on none until it is proved. Moves are polled by their pace. |
| [What grows with a network](what-grows-with-a-network.md) | Shelves of 45 seconds, and bounds on the index, on bans and on small groups. |
| [Members stay in reserve](members-in-reserve.md) | Plain keepers do the hosts' work where they can, so that a storm does not starve etcd. |
| [A keeper's calls and writes at the target](a-keepers-calls-at-the-target.md) | One budget of calls robbed slow hosts, and early writes of a lost catalog's seats were waste. |
| [Status, stores and pings at the target](status-stores-and-pings-at-the-target.md) | In a storm `status` waited for etcd, and not for its 40,000 lines. A burst of pings ended those of slow hosts. |
| [Ten times the target](ten-times-the-target.md) | On paper: 100,000 hosts and 600 million files fit one etcd, but need cheaper calls to hosts. |
| [Each interface, before and after the changes for storms](each-interface-before-and-after-the-storms-changes.md) | Restores of small files gained a quarter. Lone fetches through the gateway lost a sixth, which was not traced. |
| [Keepers that carry a storm](keepers-in-a-storm.md) | Old against new at a quarter of the size, and 40,000 hosts on eight workers. Descriptors end the handshakes, but stores needed five more changes. |
| [Where the keepers' time goes](where-the-keepers-time-goes.md) | A lost catalog and a storm of 24,000 hosts, beside their limits. Workers now keep their hosts' connections and heal in time, but stores still miss their bar. |

## Testing, and the shape of the code
| entry | in short |
|---|---|
| [What the simulator found](what-the-simulator-found.md) | Each failure, its cause and its fix. |
| [Undo each fix, and see whether a random seed fails](undoing-the-fixes.md) | Which bugs random seeds catch, and which escape. |
| [Colluding hosts and a stolen key in the simulator](hostile-actors-in-the-simulator.md) | A seeded lie for every call. |
| [Simulating failures of disks and machines, and checking the trash and `status`](faults-of-machines.md) | Thirteen more kinds of fault, and four more checks. |
| [Making the simulator faster](a-faster-simulator.md) | An idle keeper does less, and cryptography is done once. |
| [One record and one checker for every drill](one-drill.md) | The same storm on processes, on machines and in the simulator. |
| [Tests on fake time](tests-on-fake-time.md) | The same tests, with no real clock. |
| [The keeper as a set of services](the-keeper-as-services.md) | Folders, services and timers, with checksums to show that nothing else changed. |
| [The keeper's tests as packages](the-keepers-tests-as-packages.md) | A package for each subject, over one rig. CI picks tests by package. |
| [The client as a set of packages](the-client-as-packages.md) | A thin public package over internal ones, and one table of bad hosts. Checksums show that nothing changed. |
| [Which tree to mend](which-tree-to-mend.md) | The split keeper against the one before it, on the same seeds. |
| [Checking parts, names, reads without keepers and the lane code together](checking-parts-names-and-lanes.md) | What faults on real processes showed in the new features. |
| [A quicker gate](a-quicker-gate.md) | Stages side by side, and seeds that keep their faults. |
| [Checking that the gate is as strict as that of 0f04413](checking-the-gate.md) | Whether the quicker CI is as strict. |
| [Taking back excuses](taking-back-excuses.md) | Which loosened judges were restored, and a second check of each change. |
| [Settling the documents' caveats](settling-the-documents.md) | What became of each contradiction, and of each warning that stood in for a default. |

## For people
| entry | in short |
|---|---|
| [What a volunteer's host tells its owner, and how it is found](a-volunteers-host.md) | Standing, addresses behind NAT, a monthly budget of traffic, and when it is safe to leave. |
| [A dashboard that is cheap for keepers, and hides no problem](a-dashboard-that-costs-little.md) | The keeper computes a summary. |
| [Hosts have two kinds of address](two-kinds-of-address.md) | A host is listed under IPv4 and IPv6, and a seat needs IPv4. |
| [The S3 front](the-s3-front.md) | Names as buckets, for a chain's own tools. |
| [An S3 upload in parts is stored as one file](s3-uploads-as-one-file.md) | Parts wait on the front, so that the file has its content ID. |

## Records
| entry | in short |
|---|---|
| [A second reading of the changes since ba470c3f](a-second-reading.md) | A forged sum, a limit that was a bug, and a fix that stopped a repair. |
| [An audit of the record of ba470c3f](an-audit-of-the-record.md) | A limit that was a bug, three breaks with no entry, and a test that had been made lighter. |
| [Trying to break the fixes](trying-to-break-the-fixes.md) | The fixes of wrong answers and held S3 parts, on real processes: two more wrong answers, and what held. |
| [Checking what was left unchecked](checking-what-was-left-unchecked.md) | A limit of sync, two odd dates, hosts on a private network, and six changes to judges and fault tests. |
| [Trying to break relays, standbys and mirrors](trying-to-break-relays-standbys-and-mirrors.md) | Those three on real processes: one wrong answer, what held, and what was only read. |
| [Stories in the check](stories-in-the-check.md) | Which scenario has the requests and faults behind each loss or wrong answer that was fixed. |
| [Every run of the check](runs-of-the-check.md) | Each run of the black-box check, with its commit, its seed and the bugs that it found. |
| [Following the runbook](following-the-runbook.md) | Which of the admin's procedures held on real processes, and which were not tried. |
| [A newcomer's week](a-newcomers-week.md) | A model used only the package and the guides for seven nightly archives: what held, and what misled it. |
| [The last check](the-last-check.md) | The runs after the last fixes, and for each promise what checked it and whether it held. |
| [Checking release 0.2](checking-release-0.2.md) | The reviewing models' scripts and the upgrades from each release, and what they found. |
| [Searching release 0.2](searching-release-0.2.md) | What fresh models found in the release and in its fixes, what was undone, and the leads that are left. |
| [Results up to the first release](results-of-the-first-release.md) | Every bar that was set, and the figure that was reached. |
| [Scale up to the first release](scale-of-the-first-release.md) | The target's counts, 10,000 hosts on real machines, a modelled month, and what would break at ten times the target. |
| [Attacks and defences](attacks-and-defences.md) | Each attack that was considered for the first release, and what stops it. |

## The baseline
Commit `8c4fe251f4e3cf14f6bfab2a2b93d679d04f0ad8` is the first whole version: Reed-Solomon 8 of 24, and no link scheduler.
Today's `drill` times it with `--holdfast`.

`drill storm --true-weight --link 1200kbit`: 100 hosts and a deadline of 3 minutes, on four-core machines.

| seed | heal time | of the deadline | wire bytes a lost byte | fetch p99 against calm | restore, of its link | honest hosts that lost shelves | host memory |
|---|---|---|---|---|---|---|---|
| 4 | 1,490 s | 8.28 | 17.1 | 51× | 0.38 | 15, of 2,414 slots | 88 MiB |
| 5 | 1,359 s | 7.55 | 16.1 | 64× | 0.37 | 8, of 1,880 slots | 76 MiB |
| 6 | 1,112 s | 6.18 | 13.9 | 49× | 0.44 | 9, of 1,019 slots | 74 MiB |

Reed-Solomon's floor is about 8.6 bytes a lost byte. The rest is the baseline's own waste: slow hosts lose their shelves and
rebuilds are abandoned, which makes more repair. So a ratio against it overstates the gain of the regenerating code by a factor of 1.6 to 2.

`drill files`, on a 32-core machine that had other work, so trust the processor times more than the rates:

| | store | fetch |
|---|---|---|
| small files | 575 to 637 a second, 62 to 72 CPU-seconds | 3,400 to 3,600 a second, 10.5 CPU-seconds |
| large files | 18 to 23 CPU-seconds a GB | 6.5 to 6.9 CPU-seconds a GB |
| the client's peak memory for 4 GiB | 57 MiB | 70 MiB |
