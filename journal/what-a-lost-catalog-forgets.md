# What a lost catalog forgets

- **Problem.** A catalog that is [rebuilt from the shelves](the-shelves-are-the-archive.md) gets its files and seats back. It does not get
  back who was banned, who stalls, or which shelf was about to be challenged, and liars regained seats by that.
- **Options.** Have hosts carry a signed list of bans; keep watching hosts that were sent away; or drop their shelves when they ask to join.
- **Choice.** Drop their shelves when they ask to join, challenge recovered seats at once, and let no shelf displace a holder without a
  proof. Bans stay forgotten.
- **Figure.** One fault seed missed the repair deadline in four runs of eight. Four causes came from runs, and the others from reading the code.

We had dismissed this in one line of the runbook. The rules below that decide which shelf has a seat were later replaced by
[signed assignments](a-shelf-keeps-its-assignment.md).

## How we knew
Seed 1336 of the promise check kills a host just as a lone keeper loses its disk, while one host stalls on proofs, one garbles its replies
and one is slow. It broke `not-robbed` once, and we lost that record. Eight more tries at the same code broke `repaired` four times, which
is often enough to work with.

| what happened | why | now |
|---|---|---|
| the dead host's shelf was rebuilt onto the stalling host, failed its first proof, and had the seat a moment later. It healed in 30.3 and 33.6 s | an inventory gave a vacant seat to any labelled shelf | only to one whose order the catalog has forgotten |
| a garbling host, sent away 45 s before, had the dead host's seat | nobody watches a host once its last shelf has moved, so its old shelves were never dropped | they are dropped when it next asks to join, which it does for as long as it runs |
| (seed 6005) a stalled shelf healed in 33.1 s | its group was open, so had no files until it was sealed from its shelves. The challenge was excused, and the next was a period away | a shelf with nothing to prove is asked again in half a grace |
| (seed 6139) `stat` named a host that had been replaced 20 s before | a keeper with an old disk answered in the moment before a host told it so | no `stat` until the hosts have been heard |

## Found by reading
We read the path again with one question: what does each step assume that the catalog remembers?

- **That a new shelf has just been proved.** A keeper challenges a host at once when it takes that host over. But a host joins a lost
  catalog with no seats, so there was nothing to challenge yet. A deleted slot could wait a period before the loss and another after it. The
  immediate challenges now follow the inventory, and each seat that an inventory gives, since a host that came after the recovery scan had
  still waited.
- **That a shelf without its packing list has refused it.** While the hosts are being heard no list is sent, and a shelf that lacked one was
  marked faulty for that. A slow host is the likeliest to lack one, as its keeper died while it was being sealed. It was then asked to
  repair the shelf in place, and given 1.75 s to report, where it answers in 2.1. So the shelf could move. **We think that this is how the
  honest host of seed 1336 lost its shelf, and cannot show it:** it fits that seed's faults, but we never saw it again. The lack now costs
  nothing during a recovery scan, and a holder has the grace to report an in-place repair.

The first of these fixes would have made the second bug common, as it challenges every shelf in the middle of the recovery scan. We found the
second only by asking what the first would set off.

## Options for the host that was sent away
| | |
|---|---|
| hosts carry a signed list of bans, as they do revocations | It would also keep a known stalling host from being tried again. But the list grows with every liar, keys are free, and a liar that changes its key is as new as one that was forgotten. Not built |
| keep pinging it until an inventory finds it empty | That is not saved, so a change of keeper ends it. And a host that is pinged never asks to join, so a dismissed one would never come back. Not built |
| **drop its shelves when it asks to join** | It needs no state, and any keeper can do it. A liar that ignores the drop keeps its shelves, and after a lost catalog has to be caught again, as any liar would |

A second model showed an attack that this allowed. A banned host could name one old shelf many times over, and each cost the seat's honest
holder a proof: 2,000 for one refused join. A shelf now counts once, a host's shelves are dropped at most once in a grace, and a banned one
takes no seat that has a holder.

To spare a rebuild, we then let any *sealed* shelf take a vacant seat too (7372bc2). A third model saw that a rebuild's order carries the
seal, so a liar could show it and have the seat unproved. Fifty seeds had passed with that in, as the drill's liars are proxies in front of
honest hosts. It is out again (cc05976).

## A seal is not a shelf
A fourth model showed that the same seal still won a seat that had a holder. A liar with only a rebuild's order displaced an honest shelf
during the recovery scan, and after it took a seat that was marked lost, which called off the repair.

| | |
|---|---|
| ask for a proof, and pass over a stray that fails | An honest one fails too, if it is slow, or has rot, or holes that the catalog forgot. It may be one of the last k, and readers would no longer be sent to it. Not built |
| seat it, and keep the old holder as a source | The liar still has the seat for a grace, and the repair waits. Not built |
| **make it a source at once, and seat it on a proof** | The seat is marked faulty, so neither shelf is dropped until the seat has a whole one. A liar can cost the holder an in-place repair, which copies nothing that the holder has |

The proof is awaited apart from the inventory, or a stalling host would add a grace to the recovery scan. Two seats are still given unproved, and
challenged at once: a vacant one, and one in an open group, which has no list to prove yet. A liar that is first to a vacant seat makes the
honest shelves of earlier orders too old to take it, so a sealed stray now becomes a source at its next inventory, if its seat is found lost
or the holder is gone.

Two more models found five flaws in that, each shown by a test.
- Stalling hosts could fill the queue of claims that await a proof, so that an honest claim was not checked in time. It is then checked
  within the inventory.
- When a holder merely left, the stray did not become a source.
- Four disputed claims crowded the seat's true holder out of its list of sources.
- A forged claim earned no strike. After our fix it earned one each time that it was checked, which was enough for a ban from one shelf.
- A seat that had just been healed could be marked faulty.

A stray used to become a source in two ways, one of them bounded at four. There is now one, bounded only by the labels that keepers have
signed (2b37218). By a reviewing model's arithmetic, about 85 strays in one group would exceed the space that a look-up's answer has for that
group. That was not tried.

## What is still forgotten
Bans are forgotten, and so is probation, which makes a host that has stalled the last choice for new shelves. After a lost catalog a
stalling host is given one more shelf, which costs that shelf a grace.
