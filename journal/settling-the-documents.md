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
| D11 | A slow host loses a shelf | B1423, B2591 |
| D12 | Damage that proofs miss | B18, B52 |
| D13 | Late or missing warnings | B1312, B1315, B1673 |
| D14 | A young network admits more | B2221. The first answer, that P54 holds by the forecast, had been tried for only one spread of links |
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

## Why three defaults stay
Each of these got only a line in `status`.

| | what happens if the admin does nothing | why no default is safer |
|---|---|---|
| C6, one invitation | Only its holders could destroy a file, and the threat model trusts them not to. The file is readable by its owner alone, and `put` and `--join` refuse to expose it. Strangers get guests' seats, which no file needs | `init` could write three, but cannot see who gets them. Three in one owner's hands protect nothing (B54), and would only end the true line in `status`. To demand three owners would refuse every store in a network that one organisation runs |
| C7, an upgraded network | A network of 0f04413 is as open as it was. Every network that `init` has made since is closed, unless it was given `--open` | A closing is signed by the network's key, which no running node has. Nor can a program tell which of the hosts are strangers: to invite them all would trust a stranger for good, and to invite none would stop stores. P296 promises that it stays open |
| C20, an unused config | It works while one of its keepers or one of its hosts answers, and its first use saves today's hosts. If none answers, the read is `unavailable`, and the error says to give `--host`. Nothing is lost or denied | No program can update a file that nobody runs it on. To find a network with no address needs a service outside it, which can vanish in the same way |

## Tried again
A model read the guides at aa1a626f against both lists, and tried the rows below on real processes at da0ec6e5, with three keepers at 2 of 6. The other rows have a bug's test.

| | what was done | what came |
|---|---|---|
| D5 | A running host's folder was moved | It exited 1, and said why |
| D8, D17 | A store with three invited hosts and six guests | `busy`, with the rule. It was taken once a fourth was invited |
| D9 | An unknown ID, before and after `end-wait` | `unavailable`, and then `not_found`. The first error also blamed the connection: B2220 |
| D14 | The forecast, for wider spreads of links | Late: B2221 |
| D15 | A key was revoked while a keeper and a host were frozen. They were thawed, and the other keepers frozen | Its store was `unavailable`, and `denied` once the others were back |
| D21 | `holdfast plan` | The page's figures |
| D22 | A store through a gateway whose `TMPDIR` is missing | 500 and `failed` |
| C6, C18, C19 | The invitation was given to `--join` as text, and it and a key to `put` | All were refused. `status` told of the lone invitation |
| C10 | One member was started with `--restored` | It was refused, and `not_found` stayed |
| C15 | An invitation that stores needed was revoked | Nothing changed without `--yes` |
| C20 | A config whose hosts have all moved | It read a file, and then did so with no keeper. `status` warned. An unused copy needed `--host`, and said so |

Another model later tried three more on real processes, with one keeper.

| | what was done | what came |
|---|---|---|
| D11 | Three holders' uplinks were limited, at a deadline of 60 s | Those on 2 Mbit/s and 512 kbit/s kept everything. The one on 128 kbit/s lost a shelf: [B2591](bugs/b2591-a-slow-link-loses-a-shelf.md). At a deadline of 240 s nothing moved in 190 s |
| D18 | At 8 of 24, one invitation had 20 hosts, beside guests and two small invitations. One run | It held. With seven hosts outside that invitation a store was `busy`. With eight it had 16 seats, and `status` warned of it and the guests. Once the others had eight hosts the guests gave way, and those eight alone served the file. At 2 of 6 an outage lifted the limit: [B2590](bugs/b2590-an-outage-lifts-the-limit-on-an-invitation.md) |
| D20 | Six hosts of 16 were killed, with 60 groups at 2 of 6. One run | It held. The last group got back to three slots after 23 s, to four after 35, to five after 50, and to six after 65 |

Two caveats had outlived their causes, and are deleted: that a revocation ignores room, and that any new protocol needs the whole network to stop.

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
