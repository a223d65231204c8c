# What a lost catalog forgets

[The shelves say what they hold](the-shelves-are-the-archive.md), so a lost catalog gets its files and seats back. It does not get back
what it knew of *conduct*: who was banned, who stalls, which shelf was about to be challenged. We had written that off in one line of the runbook.

## How we knew
Seed 1336 of the promise check kills a host just as a lone keeper loses its disk, with a staller and a garbler about and one host slow. It broke
`not-robbed` once, and we lost that record. Eight more tries at the same code broke `repaired` four times, which is often enough to work with.

| what happened | why | now |
|---|---|---|
| the dead host's shelf was rebuilt onto the staller, failed its first proof, and had the seat a moment later. It healed in 30.3 and 33.6 s | an inventory gave a vacant seat to any labelled shelf | only to one whose order the catalog has forgotten |
| a garbler, sent away 45 s before, had the dead host's seat | nobody watches a host once its last shelf has moved, so its old shelves were never dropped | they are dropped when it next asks to join, which it does for as long as it runs |
| (seed 6005) a stalled shelf healed in 33.1 s | its group was open, so had no files until it was salvaged. The challenge was excused, and the next was a period away | a shelf with nothing to prove is asked again in half a grace |
| (seed 6139) `stat` named a host that had been replaced 20 s before | a keeper with an old disk answered in the moment before a host told it so | no `stat` until the hosts have been heard |

## Found by reading
We read the path again with one question: what does each step assume that the catalog remembers?

- **That a new shelf has just been proved.** A keeper hurries the challenges of a host that it takes over, but a host joins a lost catalog with no
  seats, so the hurry was spent on nothing. A deleted slot could wait a period before the loss and another after it. The hurry now follows the inventory, and each seat that it gives: a host that came after the survey still waited.
- **That a shelf without its packing list has refused it.** While the hosts are being heard no list is sent, and a shelf that lacked one was put in doubt
  for it. A slow host is the likeliest to lack one, as its keeper died while it was being sealed. It was then asked to mend the shelf, and given 1.75 s
  to report, where it answers in 2.1. So the shelf could move. **We think that this is the robbery of seed 1336, and cannot show it:** it fits that seed's faults, but we never saw it again.
  The lack now costs nothing during a survey, and a holder has the grace to report a mend.

The first of these fixes would have made the second bug common, as it challenges every shelf in the middle of the survey. We found the second only by asking what the first would set off.

## Options for the host that was sent away
| | |
|---|---|
| hosts carry a signed list of bans, as they do revocations | It would also keep a known staller from being tried again. But the list grows with every liar, keys are free, and a liar that changes its key is as new as one that was forgotten. Not built |
| watch it until an inventory finds it empty | A watch is not saved, so a change of keeper ends it. And a host that is pinged never asks to join, so a dismissed one would never come back. Not built |
| **clear it out when it asks to join** | It needs no state, and any keeper can do it. A liar that ignores the drop keeps its shelves, and after a lost catalog has to be caught again, as any liar would |

A second reader showed what that had opened. A banned host could name one old shelf many times over, and each cost the seat's honest holder a proof:
2,000 for one refused join. A shelf now counts once, a host is cleared once in a grace, and a banned one takes no seat that has a holder.

To spare a rebuild, we then let any *sealed* shelf take a vacant seat too (7372bc2). A third reader saw that a rebuild's order carries the seal, so a
liar could show it and have the seat unproved. Fifty seeds had passed with that in, as the drill's liars front honest hosts. It is out again (cc05976).

## A seal is not a shelf
A fourth reader showed that the same seal still won a seat that had a holder. A liar with only a rebuild's order displaced an honest shelf during the
survey, and after it took a seat that was marked lost, which called off the repair.

| | |
|---|---|
| ask for a proof, and pass over a stray that fails | An honest one fails too, if it is slow, or has rot, or holes that the catalog forgot. It may be one of the last k, and readers would no longer be sent to it. Not built |
| seat it, and keep the old holder as a source | The liar still has the seat for a grace, and the repair waits. Not built |
| **make it a source at once, and seat it on a proof** | The seat is put in doubt, so neither shelf is dropped until one there is whole. A liar can cost the holder a mend, which copies nothing that it has |

The proof is awaited apart from the inventory, or a staller would add a grace to the survey. Two seats are still given unproved, and challenged at once: a
vacant one, and one in an open group, which has no list to prove yet. A liar that is first to a vacant seat fences out the honest shelves of earlier orders,
so a sealed stray now becomes a source at its next inventory, if its seat is found lost or the holder is gone.

Two more readers found five holes in that, each shown by a test. Stallers could fill the room for claims, so that an honest one was not heard in time: it is then heard within
the inventory. A holder that merely left made no source of the stray. Four disputes crowded out the seat's true holder. A forged claim earned no strike, and
after our fix earned one at every hearing, enough for a ban from one shelf. And a seat that had just been healed could be put in doubt.

A stray used to become a source in two ways, one of them bounded at four. There is now one, bounded only by the labels that keepers have signed (2b37218). By a reader's
arithmetic, about 85 strays in one group would outgrow a look-up's allowance for it. That was not tried.

## What is still forgotten
Bans and probation. After a lost catalog a staller is given one more shelf, which costs that shelf a grace.
