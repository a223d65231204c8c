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
| D1 | Promises gained scopes | P83 has its words back. **Still open:** the scopes of P4, P17, P28, P52 and P75 are in the frozen list |
| D2 | A keeper's 2.4 GiB | B1704 |
| D3 | Limits that name their fixes | The definition of a limit is mended. Each such entry says whether it was fixed or reopened |
| D4 | Removing a member stops all members | B1669 |
| D5 | A node exits by itself | To exit when its folder goes is right (P102). **Still open:** on Windows a keeper whose etcd has stopped exits. Nothing here runs on Windows |
| D6 | Clocks must be right | B175 |
| D7 | A vanished client's space | B1671, B581 |
| D8 | Stores need invited hosts, not just n | **Still open** as to P28's words. The behaviour is right, since P11 cannot hold otherwise (B44) |
| D9 | `not_found` is withheld | B869. Before the first `end-wait`, keepers cannot tell a new catalog from a lost one, and P16 wins |
| D10 | A mostly-down host loses its seats | B1670 |
| D11 | A slow host loses a shelf | B1423. A host that gives no proof in a grace cannot be told from one that stalls (P55) |
| D12 | Damage that proofs miss | B18, B52 |
| D13 | Late or missing warnings | B1312, B1315, B1673 |
| D14 | A young network admits more | P54 holds by the forecast. Filled when young, the target heals in up to 29 of its 30 minutes once it has aged, which a test of `app/plan` now checks. No real swarm has been aged |
| D15 | A node that has not heard of a revocation | **Still open** as to P62's words. A node that is cut off cannot know |
| D16 | The list of buckets | B1580, and the words are mended. **Still open** after `end-wait`, which gives the absent hosts up |
| D17 | Two thirds lie on invited hosts | The README now agrees with P92 |
| D18 | One invitation and its guests | The help now says so. `status` already warned (B866) |
| D19 | Who gets an invitation | The help now says each organisation |
| D20 | The order of repairs | The words are right: the groups nearest to loss do go first. Others go by age, which P4 needs |
| D21 | `plan`'s odds | The page is mended |
| D22 | The gateway's 500 | The guide and `openapi.yaml` now have it |
| D23 | The release's seeds | The page now mentions the denied file |
| D24 | Bugs that were in no list | The first table, and B1672. **Still open:** the other limits in [the list of attacks](attacks-and-defences.md#limits) have not been judged again |
| D25 | Old figures in B18 and B53 | Both now have those of `lanes`, under which the arguments hold |

## Warnings
| | what | outcome |
|---|---|---|
| C1 | Always give `--restored` | B55, B900 |
| C2 | Store a database from a snapshot | B949 |
| C3 | Turn on `WithReadBack` | It stays. A loss takes over n−k lying hosts, which is outside P3 |
| C4, C19 | Private data is published | B1417 |
| C5 | The list of buckets | B1580 |
| C6 | Give each organisation its own invitation | **Still open.** The threat model trusts its holder, and no default can tell owners apart (B54). `status` does not warn with under three |
| C7 | Close an upgraded network | **Still open.** To close it unasked would stop all stores, or trust hosts that the admin has not seen. `invitation list` says that it is open, and `status` does not warn |
| C8 to C12 | Old keepers, the order of starts, a needless `--restored`, an early copy, an old set | B1808 to B1812 |
| C13 | Read a version before resuming from it | B902 |
| C14 | Use `--mount` | B1814 |
| C15 | A revocation ignores room | B1815 |
| C16 | Set CUBIC | B1132 |
| C17 | Give every operator a quota | B651 |
| C18 | Give an invitation as a file | B1818 |
| C20 | Refresh the published hosts | **Still open.** A config that names no running node cannot be helped, but nothing tells the admin when that is near |
| C21 | Keep another copy, yet use `--remove` | The guide now agrees with the README. `put` deletes nothing by default |
