# Reading who had a seat from a signed assignment

- **Problem.** After the catalog went back in time, who had each seat was inferred from labels and seals. The simulator kept finding
  cases in which that took a seat from an honest host, and each fix added a case.
- **Options.** Go on inferring; sign a separate record after each swap; keep a serial for each seat in the catalog; or mark the label itself.
- **Choice.** A label that is signed while its host has the seat is an *assignment*. One pure function gives the seat to the highest.
- **Figure.** Eight functions became one rule with a table of 42 cases. A store gains no call and no sync, and a move gains one call.

## How we knew
A shelf had a label, which came before the swap, and a seal, which was held back until after it. So "sealed, with a later label" stood for
"had the seat". That needed `contest`, `proveClaim`, `Supersedes`, `hasClaim`, `MayReclaim`, `MayFill`, `Dispute` and `bestOfEachGroup`, a flag in the
rebuild order, another in the call that ends it, and an order that took a shelf's seal off. It also meant that no list could be sent to
a stray without making it look like a holder. [The first version's table](the-shelves-are-the-archive.md#what-failed) has six rows about this inference, and
[the simulator](what-the-simulator-found.md) added more.

## Options
| | a store costs | why not |
|---|---|---|
| go on inferring | nothing | each new kind of fault found a new case |
| a separate signed record in the shelf's head | a second signature for each of a new group's n shelves | it needs a new call and a new field in the head, and would say what the label says |
| that, and its serial in the catalog's record | the same | the rule would not have to ask the holder. But a generation is 8 bytes, and the target has 24 million seats: about 200 MB more in etcd and in every mirror |
| **a flag in the label** | nothing | chosen |

We built only the last. A label already has a serial, which is its generation and the record's version, and a host already replaces a label
only with a later one, and syncs it. The keeper sets the flag whenever the record in its hand has that host in that seat, so opening a group
and repairing in place needed no change. After a swap it sends one more label. Every rebuild now ends with a seal.

## What we decided
[Package `seats`](../internal/keeper/seats/doc.go) has the states and these cases.
- **Between a swap and its assignment** the record is all that says who has the seat. If the catalog is lost just then, the move is undone or made
  again, with the new shelf as a source. Nothing is lost, since the old shelf is handed over only later. To assign before the swap would give
  an assignment to every host that lost a race for the seat.
- **After the recovery scan a holder stays** unless it is lost or gone. Before, a holder that did not answer one call could be displaced,
  though a silence shorter than the grace must cost nothing.
- **A copy of the keepers** signs true assignments, and nothing on a shelf tells them from lost history. The catalog can: it has lost nothing since
  it last started, so its own assignments since then stand.
- **A removed key's** assignments are below any current keeper's. They still fill vacant seats, because after a lost catalog they may be all there is.
- **A banned host** takes no seat, not even a vacant one, and can be a source.
- **An assignment alone displaces nobody.** A liar can keep one and delete its slots, so it must prove every file first. A vacant seat needs no proof
  beforehand, or a lost catalog would wait for one from every shelf.

## What failed
| we assumed | but | now |
|---|---|---|
| the record's fence can be checked along with the serials | a test shows five shelves to a lost catalog in all 120 orders, and 20 ended wrongly. A high order from an old generation had fenced the true holder of a later one | two assignments are compared only with each other. The fence decides when the holder shows none |
| any shelf with an assignment is better than a vacant seat | a shelf that kept another file at the only listed offset took the seat if its inventory came before the repair. It could not fill the hole, and a partial file's holes move to no other host, so the file stayed a slot short (about 8 runs in 100 of one test). We first suspected that rule, but it keeps hosts from taking an honest holder's seat | a shelf that names no listed file, and keeps another in the place of one, takes no vacant seat. An empty shelf still does, since it can be repaired in place |
| it is enough to refuse a copy's assignment | the refusal was nowhere on disk. After the keepers' next restart the copy's shelf won (seed 644) | a holder that stays gets an assignment above the stray's. In that seed, 1 seat changed hands at the restart, where 7 had |
| a new assignment is enough for that | the holder fell silent, so could not show it, and the copy's shelf won by the record (seed 818) | the record fences the stray too |
| an inventory can keep what it has read until it acts | that is two lists for each stray, of which one host can have hundreds | it keeps only the label |
| the rule would save about 300 lines | it saved none. What went was as long as the function, its evidence and their comments | the gain is that the rule is in one place, and is tested without a network |

## In the simulator
We ran 1,084 seeds as the rule took shape, 963 of them with rollbacks, lost catalogs, copies of the keepers and a stolen key all switched on. We did not run
the old inference on the same seeds, so this does not show that the new rule fails less often.

| seeds that failed | cause |
|---|---|
| 2 | the rule: seeds 644 and 818 above. Both pass now |
| 1 | a stolen key moved a seat, as below |
| 2 | a stolen key acknowledged a file and never committed it. One such file was denied while its group stayed open, and another lost most of its slots before it was listed |
| 1 | a group that had lost its only file was offered to the same lying rebuilder for ever. It fails the same way under the old inference |
| 2 | a `not_found` for a file whose last slot was on a dead host, and a store with a revoked key. No seat was in question, and neither is fully explained |

One more seed ended because the machine's disk was full. The last 230, on the rule as it stands, all passed.

## Not defended
A stolen key that is still in the set can sign the highest assignment for any host that has the slots, and so move a seat in the next scan (seed 726).
