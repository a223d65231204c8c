# A keeper reads for itself

Five hosts tried each complaint, and four findings of `wrong` were a strike. Keys are free, so 49 of them on one address banned all
48 honest hosts of a swarm in 13 s, with 84 complaints, and then left with every file. We could draw the five better, have them bring
evidence, or have the keeper make the read itself. It now reads for itself, under a new anonymous key, and hosts' word only starts
that. The same attack then sent 5,275 complaints in a minute, and no honest host lost its standing or a shelf.

## How we knew
An audit ran the attack on `holdfast dev`, at 8 of 24 with three keepers. A quarter of the keys was enough to ban everyone, in 37 s.
`keeper/hearsay_test.go` has it in small: 30 keys with no disk gave an honest host a strike and took its seat, and with `withheld` in
place of `wrong` they took the seat and a conviction. Both took under five seconds.

## Options
None of the first three was built.
- **Draw the five by seats, or by subnet.** It raises the price and keeps the flaw. Complaints can be repeated, so any share wins in
  the end: the audit saw two false strikes in 11,018 complaints from a ninth of the keys.
- **Have the five bring signed bytes.** Good for wrong shares, which are signed already. But nobody signs for what it withholds, and a false
  `withheld` cost a shelf just as well.
- **Five hosts first, and then the keeper.** The five could still acquit, so many keys would shield a liar. A trickler would also have two
  graces and not one, and an accused host six readers.
- **The keeper alone.** Chosen. It runs the same `gather.Try`, which also checks a rebuilder's signed share against the host's proved
  block. By the sizes of its batches that is about 0.7 MB at 8 of 24.

## What one reader needs that five did not
**Time.** Four of five had to agree, which forgave one broken connection. The keeper instead asks again, under another key, up to four
times, and convicts only when the host has not served for a whole grace. Wrong bytes count at once: TLS shows who sent them.

**A ration,** since the keeper's link now pays. A host has four trials in a grace, and a keeper 32 in a beat. A trial that takes the shelf
is given back, so the ration never slows the case against a liar.

**Visitors drawn by seats.** Routine reads stay with hosts: for 2,500 hosts they would be 3 MB a second on a keeper. A false visitor can
cause one read, or hide a liar for one visit, and keys that hold nothing are no longer asked.

## A wrong guess
I first gave each accused host one ration. A liar could then complain four times of a shelf that it serves well, and no true complaint
was heard for a grace; a test showed it. Operators and hosts with seats, whose keys cost something, now have a ration apart, with one
trial each.

## A trickle that ends in time
A read passed if it ended within its time. At a deadline of 30 s that is under 6 s, but at the default it is five minutes, in which ten bytes a second
deliver a small file. Seed 10 of the simulator showed it: a trickler lost one shelf after 19 minutes, and still had others after 39. A reply now
also counts as withheld if, once begun, it comes at under 128 bytes a second beyond a reader's 20 s of patience. That seed then kept every promise.

## What it costs
The five readers came from five addresses, and a keeper's is public. A host that serves the keepers' addresses and nobody else now keeps
its seats, unless it signs a wrong share. `status` counts it as disputed after six bad visits in a row. A read that is tunnelled through
another host would catch wrong bytes, but still not withheld ones, as the tunnel could be the one withholding. It was left out.

The drill's liars treat every reader alike, and are caught as before. In two seeds with every kind of liar, on 48 hosts with a deadline of
30 s, the slowest of their slots was back in 13 s.
