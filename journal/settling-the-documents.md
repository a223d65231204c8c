# Settling the documents' caveats

A model compared the documents of 779d6422 with the promises and the code. It listed 12 caveats and failing runs with no entry, 25 contradictions, and 21 warnings that stood in for a safe default.
Words were changed only where they misdescribed a right behaviour. A broken promise got a fix or an open entry, and no promise was changed. [The index](bugs/README.md) has each bug's status.

## Caveats and failing runs
| what | entry |
|---|---|
| A flood of stores on two cores failed fetches; a storm of small files took 1.33 deadlines | B1705 |
| 11 slots were moved off an honest host | B1713 |
| A store waits 30 seconds for a silent host | B1662, which breaks no promise |
| In a large storm `status` was 90 seconds old; a lost catalog took 13m25s | B1702; B1666, which breaks no promise |
| "Restart no member meanwhile" | B1661 |
| The list of buckets lacks some | B1580 |
| An old, large file is stored again from a pipe | B1663 |
| `revival` broke P17 | B869 |
| 8 of 20 seeds of the drill failed | B1664, B1665, B1422 |
| Seed 52159 | B1712 |
| Seed 51688 | B55. The denial was real, and no fault of the judge |

## Contradictions
| | what | outcome |
|---|---|---|
| D1 | Promises gained scopes | P83 has its words back. The other scopes are in the frozen list, and none excuses a bug. P4's is the links' (B53), P17's follows from P16, and P28's is B1582. P52's gives way to P80's figure, which B1704 tracks. P75's concerns only releases before 0.1.0, since protocols 2 and 3 work together |
| D2 | A keeper's 2.4 GiB | B1704 |
| D3 | Limits that name their fixes | The definition of a limit is mended. Each such entry says whether it was fixed or reopened |
| D4 | Removing a member stops all members | B1669 |
| D5 | A node exits by itself | To exit when its folder goes is right (P102). To exit on Windows when etcd fails is B1984 |
| D6 | Clocks must be right | B175 |
| D7 | A vanished client's space | B1671, B581 |
| D8 | Stores need invited hosts, not just n | The behaviour is right, since P11 cannot hold otherwise (B44). P243 gives the full rule, and so does the refusal |
| D9 | `not_found` is withheld | B869. Before the first `end-wait`, keepers cannot tell a new catalog from a lost one, and P16 wins |
| D10 | A mostly-down host loses its seats | B1670 |
| D11 | A slow host loses a shelf | B1423. A host that gives no proof in a grace cannot be told from one that stalls (P55) |
| D12 | Damage that proofs miss | B18, B52 |
| D13 | Late or missing warnings | B1312, B1315, B1673 |
| D14 | A young network admits more | P54 holds by the forecast. Filled when young, the target heals in up to 29 of its 30 minutes once it has aged, which a test of `app/plan` now checks. No real swarm has been aged |
| D15 | A node that has not heard of a revocation | The behaviour is right. A keeper catches up with the quorum before each offer, so no store begins under a revoked key. A host that is cut off cannot know, and takes only what already has a ticket |
| D16 | The list of buckets | B1580, and the words are mended. `end-wait` is the admin's word that the absent hosts are gone, so the list is then whole as far as anything can be read (P191) |
| D17 | Two thirds lie on invited hosts | The README now agrees with P92 |
| D18 | One invitation and its guests | The help now says so. `status` already warned (B866) |
| D19 | Who gets an invitation | The help now says each organisation |
| D20 | The order of repairs | The words are right: the groups nearest to loss do go first. Others go by age, which P4 needs |
| D21 | `plan`'s odds | The page is mended |
| D22 | The gateway's 500 | The guide and `openapi.yaml` now have it |
| D23 | The release's seeds | The page now mentions the denied file |
| D24 | Bugs that were in no list | The first table, and [the last](#the-limits-in-the-list-of-attacks) |
| D25 | Old figures in B18 and B53 | Both now have those of `lanes`, under which the arguments hold |

## Warnings
| | what | outcome |
|---|---|---|
| C1 | Always give `--restored` | B55, B900 |
| C2 | Store a database from a snapshot | B949 |
| C3 | Turn on `WithReadBack` | It stays. A loss takes over n−k lying hosts, which is outside P3 |
| C4, C19 | Private data is published | B1417 |
| C5 | The list of buckets | B1580 |
| C6 | Give each organisation its own invitation | `status` now says so while under three invitations have hosts. No default can do more: several invitations in one owner's hands protect nothing (B54). It is not among the JSON's warnings, which are empty when all is well (P48) |
| C7 | Close an upgraded network | `status` now warns for as long as the network is open. To close it unasked would stop all stores, or trust hosts that the admin has not seen, and P296 says that it stays open |
| C8 to C12 | Old keepers, the order of starts, a needless `--restored`, an early copy, an old set | B1808 to B1812 |
| C13 | Read a version before resuming from it | B902 |
| C14 | Use `--mount` | B1814 |
| C15 | A revocation ignores room | B1815 |
| C16 | Set CUBIC | B1132 |
| C17 | Give every operator a quota | B651 |
| C18 | Give an invitation as a file | B1818 |
| C20 | Refresh the published hosts | `status` now warns once most of the hosts in its config have gone or moved. A config that names no running node cannot be helped, but by `--host` |
| C21 | Keep another copy, yet use `--remove` | The guide now agrees with the README. `put` deletes nothing by default |

## The limits in the list of attacks
A model judged [each](attacks-and-defences.md#limits) against the promises, by reading.

| limit | outcome |
|---|---|
| New hosts that sit on a move | Inside the deadline, but for B860 |
| A host that serves late; one that starves only rebuilders | It cannot be told from a slow, honest host (P8), and is one of the n−k (P3) |
| Crowding out complaints | P56 holds by the keepers' own probes |
| An old order; a copy of a host's folder | One of a file's n−k lying hosts (P3) |
| Picking among fair draws | Each draw keeps P92 and P93, and none can be repeated (P65) |
| False region labels | Nothing can check a label, and P45 goes by them |
| A slot with no header and no log | B1672 |
| Junk from a former holder | Bounded, and kept for B1671's reason |
| A node that has not seen the newest set | D15 |
| An old copy of the network's folder | B1716 for invitations. To name a keeper is the network key's own word, given with `--offline` against the command's refusal |
| The network's key, privacy, a volunteer's network, the gateway's port | Outside the promises |
| Floods | B1704 and B1705. No promise keeps a link free |
| A keeper as a dialler | B1715 |
| Quotas through a loss | B1601 and B1714 |
