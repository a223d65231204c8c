# Journal

One file for each decision: the problem and how we knew, what was tried and its figures, what failed, and our wrong guesses.
[docs/results.md](../docs/results.md) has the figures that the system reaches now.

## The five that shape the system
| | |
|---|---|
| [Repair must be cheap in bytes](repair-must-be-cheap-in-bytes.md) | the code, and no scheduler, decides whether a region heals in 30 minutes |
| [Files share host sets](files-share-host-sets.md) | groups and shelves, so that a storm is a million moves and not a billion |
| [The shelves are the archive](the-shelves-are-the-archive.md) | the catalog can be lost, and made again from the hosts |
| [etcd holds only what needs agreement](etcd-holds-only-what-needs-agreement.md) | and each keeper derives the rest |
| [Covering for a host is not accusing it](covering-is-not-accusing.md) | silence moves slots, and only wrong bytes ban |

## Staying right
| | |
|---|---|
| [Checking the promises](promise-check.md) | the check, every bug that it found, and where it was wrong itself |
| [What a lost catalog forgets](what-a-lost-catalog-forgets.md) | its liars, and whose turn it was |
| [A keeper with an old disk](keeper-with-an-old-disk.md) | catching up before it votes or answers |
| [False entries, and lists that fork](false-entries-and-forked-lists.md) | look-ups come in pages, and revocations are merged |
| [The slot's format](slot-format.md) | one tree, two chains of trust |
| [Changing a shelf in place](changing-a-shelf-in-place.md) | what a power cut may leave behind |
| [When a client stops waiting](when-a-client-stops-waiting.md) | telling slow from dead |
| [Fetches that timed out](fetches-that-timed-out.md) | with most slots sound: what a starved client did with the time |

## Never destroying a file
| | |
|---|---|
| [A host keeps what it has proved](a-host-keeps-what-it-has-proved.md) | no list, upload or rebuild frees a proved slot |
| [A host hands its shelf over](a-host-hands-its-shelf-over.md) | it challenges its successor itself |
| [The trash, and the ways out of it](the-trash-and-the-ways-out.md) | a week's life, `untrash` and `purge` |
| [The network's key signs a set](the-network-signs-a-set.md) | of keepers, codes and the deadline |
| [Packing lists follow the shelves](lists-follow-the-shelves.md) | a list only grows |
| [Waiting for hosts, counted by seats](waiting-for-hosts-by-seats.md) | when a keeper may say `not_found` again |
| [The client checks](the-client-checks.md) | its own acknowledgement, and what that costs |
| [A keeper reads for itself](a-keeper-reads-for-itself.md) | no ban on other hosts' word |
| [A pause in bans](a-pause-in-bans.md) | when too many come in a day |
| [Writing off a slot](writing-off-a-slot.md) | only on bytes that a keeper has checked |
| [No second draw](no-second-draw.md) | an operator cannot choose its hosts |
| [A label earns its share](a-label-earns-its-share.md) | and no more |
| [Removing a stored file](removing-a-stored-file.md) | `put --remove`, and lists that are cut |
| [Getting round the hosts' guards](getting-round-the-hosts-guards.md), [attacks by strangers](attacks-by-strangers.md) | what reviewers broke in all of that, and the mends |

## Never stalling in silence
| | |
|---|---|
| [Watching the result](watching-the-result.md) | the oldest proof and the oldest loss |
| [A keeper gives up its work](a-keeper-gives-up-its-work.md) | when it cannot do it |
| [Errors that were dropped](errors-that-were-dropped.md) | and what each now means |
| [When all keepers are cut off](when-all-keepers-are-cut-off.md) | hosts as witnesses, drawn by seats |
| [Whose failure a move is](whose-failure-a-move-is.md) | claims, back-offs and slow hosts |
| [Health belongs to a root](health-belongs-to-a-root.md) | `stat` and `verify` beside a false copy |
| [What a stranger can cost a keeper](what-a-stranger-can-cost-a-keeper.md) | pings, joins and calls are bounded |
| [Breaking each thing that a keeper needs](breaking-what-a-keeper-needs.md) | 26 breaks under load, and the two that get no answer |
| [What an operator can use up](what-an-operator-can-use-up.md) | quotas, admission and waits |

## Simulating
| | |
|---|---|
| [A simulator that replays](a-simulator-that-replays.md) | the real nodes, under a seeded scheduler |
| [Hostile actors in the simulator](hostile-actors-in-the-simulator.md) | hosts in league, operators and a stolen key |
| [Faults of machines](faults-of-machines.md) | and a judge that watches the trash and `status` |
| [Tests on fake time](tests-on-fake-time.md) | the same rigs, with no real clock |
| [What the simulator found](what-the-simulator-found.md) | each failure, its cause and its mend |

## Healing fast
| | |
|---|---|
| [The regenerating code](regenerating-code.md) | and what it costs in processor time |
| [Choosing sources](choosing-sources.md) | whom a reader or a rebuilder asks, and when it asks another |
| [Sharing a link](sharing-a-link.md) | between proofs, readers, stores and repair; and measuring a limit that nobody gave |
| [Admitting stores](admitting-stores.md) | a link counts only as far as its host has shelves to help with; and what age does to that |
| [Healing a region](healing-a-region.md) | all of it tuned together: every run of two attempts, and why both missed |
| [One more helper](one-more-helper.md) | what at last brought a region inside its bar, and what it costs |
| [A hole and its neighbours](a-hole-and-its-neighbours.md) | a file that cannot be rebuilt must not hold up its shelf |
| [Slow links for the storm](storm-links.md) | how the benchmark is made honest on one machine |
| [The storm on real machines](storm-on-real-machines.md) | 100 machines, real delay and slow disks: just past the deadline |

## Scale and speed
| | |
|---|---|
| [A catalog of a million groups](a-catalog-of-a-million-groups.md) | the index holds leads, and the lists hold the truth |
| [Finding a file](finding-a-file.md) | an index that is only appended to, and five times the look-ups |
| [What a proof costs a keeper](what-a-proof-costs-a-keeper.md) | not mostly hashing; eight keepers that are really busy; and why starved ones kept each other down |
| [A keeper that falls behind](a-keeper-that-falls-behind.md) | proof lag, and refusing stores for it |
| [A month in the capacity model](a-month-in-the-simulator.md) | 40,000 hosts, with the real planner |
| [Small files share a ticket](small-files-share-a-ticket.md) | one upload, sync and challenge for many |
| [Where the processor goes](where-the-processor-goes.md) | copies, system calls and waking 40 processes |
| [What a round trip showed](far-links.md) | crowds, restores and dying hosts, 60 ms away |
| [The transport](transport.md) | one call at a time, on the caller's goroutine |

## For people
| | |
|---|---|
| [A volunteer's host](a-volunteers-host.md) | what it tells its owner, and how it is found |
| [The dashboard](a-dashboard-that-costs-little.md) | costs little, and does not flatter |

## The baseline
The tag `baseline`, commit `8c4fe251f4e3cf14f6bfab2a2b93d679d04f0ad8`, is the first whole version: Reed-Solomon 8 of 24, and no link scheduler.
Today's `drill` times it with `--holdfast`.

`drill storm --true-weight --link 1200kbit`: 100 hosts and a deadline of 3 minutes, on four-core machines.

| seed | heal time | of the deadline | wire bytes a lost byte | fetch p99 against calm | restore, of its link | honest hosts robbed | host memory |
|---|---|---|---|---|---|---|---|
| 4 | 1,490 s | 8.28 | 17.1 | 51× | 0.38 | 15, of 2,414 slots | 88 MiB |
| 5 | 1,359 s | 7.55 | 16.1 | 64× | 0.37 | 8, of 1,880 slots | 76 MiB |
| 6 | 1,112 s | 6.18 | 13.9 | 49× | 0.44 | 9, of 1,019 slots | 74 MiB |

Reed-Solomon's floor is about 8.6 bytes a lost byte. The rest is the baseline's own waste: its storm feeds itself, as slow hosts
lose their shelves and rebuilds are abandoned. So a ratio against it flatters the regenerating code by 1.6 to 2.

`drill files`, on a 32-core machine that had other work, so trust the processor times more than the rates:

| | store | fetch |
|---|---|---|
| small files | 575 to 637 a second, 62 to 72 CPU-seconds | 3,400 to 3,600 a second, 10.5 CPU-seconds |
| large files | 18 to 23 CPU-seconds a GB | 6.5 to 6.9 CPU-seconds a GB |
| the client's peak memory for 4 GiB | 57 MiB | 70 MiB |
