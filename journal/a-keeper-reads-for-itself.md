# A keeper checks a complaint by reading from the host itself

- **Problem.** Each complaint against a host was tested by five other hosts, and if four found wrong bytes the accused got a strike. Keys
  are free, so 49 keys on one address banned all 48 honest hosts of a swarm in 13 s, with 84 complaints, and then left with every file.
- **Options.** Draw the five hosts better; have them bring evidence; or have the keeper make the read itself.
- **Choice.** The keeper probes the host by reading from it under a new anonymous key. Other hosts' word only starts such a probe.
- **Figure.** The same attack then sent 5,275 complaints in a minute, and no honest host lost its standing or a shelf.

## How we knew
A reviewing model ran the attack on `holdfast dev`, at 8 of 24 with three keepers. A quarter of the keys was enough to ban everyone, in 37 s. A
test of the keeper repeats it on a small scale. By reporting `wrong` bytes, 30 keys with no disk had a lie recorded against an honest host,
and took its seat. By reporting `withheld` bytes, they took the seat and had a failed read recorded. Both took under five seconds.

## Options
None of the first three was built.
- **Draw the five by seats, or by subnet.** It raises the price and keeps the flaw. Complaints can be repeated, so any share wins in
  the end: the reviewing model saw two lies falsely recorded in 11,018 complaints from a ninth of the keys.
- **Have the five bring signed bytes.** Good for wrong shares, which are signed already. But nobody signs for what it withholds, and a false
  `withheld` cost a shelf just as well.
- **Five hosts first, and then the keeper.** The five could still clear a host, so many keys would shield a liar. A trickling host would
  also have two graces and not one, and an accused host would have to serve six readers.
- **The keeper alone.** Chosen. It runs the same `gather.Probe`, which also checks a rebuilder's signed share against the host's proved
  block. By the sizes of its batches that is about 0.7 MB at 8 of 24.

## What a single prober needs that five did not
**Time.** Four of five had to agree, which forgave one broken connection. The keeper instead asks again, under another key, up to four
times, and records an offence only when the host has not served for a whole grace. Wrong bytes count at once: TLS shows who sent them.

**A rate limit,** since the reads now use the keeper's link. A host is probed at most four times in a grace, and a keeper makes at most 32
probes in a beat. A probe that costs the host its shelf does not count against the limit, so the limit never slows the removal of a liar.

**Routine probes by hosts that are drawn by seats.** Routine probes, which no complaint has caused, are still made by hosts: for 2,500 hosts
they would cost a keeper 3 MB a second. A prober that lies can cause one read by the keeper, or hide a liar for one routine probe. Keys that
hold nothing are no longer asked.

## A wrong guess
I first gave each accused host a single limit for all complaints. A liar could then complain four times about a shelf of its own that it
serves well, and no true complaint was heard for a grace; a test showed it. Operators and hosts with seats, whose keys cost something, now
have a separate limit, with one probe each.

## A trickle that ends in time
A probe passed if it ended within its time. At a deadline of 30 s that is under 6 s, but at the default it is five minutes, in which ten
bytes a second deliver a small file. Seed 10 of the simulator showed it: a trickling host lost one shelf after 19 minutes, and still had others
after 39. A reply now also counts as withheld if, once begun, it comes at under 128 bytes a second beyond a reader's timeout of 20 s. That
seed then kept every promise.

128 was a quarter of the least rate that a reader accepts, to allow for four readers at once. A host could send at a rate between the two,
and so fail readers but pass probes, so the limit is now the reader's own 512.

## What a storm excuses
A failed probe of a slow host in a storm was not counted, however often it failed, and a storm stopped all routine probes. Any host can seem
slow, so a trickling host kept its seats until the storm was over. A host that fell silent for a third of each probe kept its seats for
ever.

| option | why not |
|---|---|
| move the shelf of any complaint that is half a deadline old | an honest slow host has every rebuilder queued on its link, and would lose shelves in each storm. A keeper's own failures would also count against hosts |
| rebuild a spare copy, and leave the seat | the twentieth of hosts that are slow hold as much as the twentieth that left, so it could double the storm. Readers would still be sent to the trickling host |
| one probe for pings by others, routine reads and checks | it would not have changed what is excused. Their calls were [merged later](one-table-and-one-probe.md) |
| **excuse only what load can explain, and anything else once** | chosen |

A host's link [keeps a part for readers](sharing-a-link.md), and queues all rebuilders together. So the keeper's probe now first reads as a
client would, and then as a rebuilder would. If only the second read is late, a slow host in a storm is not judged, as before, and `status`
warns after half a deadline. If the first read fails, load or a silence excuses one probe, since a host may not yet have found its link's
limit. That is recorded with the complaint, and the next probe counts. A failure of the keeper's own still cancels any number of probes. A
storm halves routine probes, and load stops excusing a late challenge after half a deadline.

The danger was that honest, slow hosts would lose shelves. Two storms had 50 hosts on 1.5 Mbit/s, a tenth of them at a fifth of that, no
host told its limit, and a deadline of 45 s. With a tenth lost, healing took 0.75 of the deadline. With a quarter lost and twice the weight,
half was healed when we stopped it after five deadlines. In neither was an offence recorded, or a shelf taken from an honest host. No storm
was run at true weight, and only unit tests show a slow trickling host losing its seat in a storm.

Two more gaps came from the simulator. A complaint that a full catalog refused was forgotten, and the host's next proof cleared its loss
(seed 120135 at 522912a). The keeper now holds such complaints in memory, though a keeper that restarts before it can write them must learn
of them again by a routine probe (seed 150144 at 0b6715d), so it now [probes all its hosts at once](one-table-and-one-probe.md). And when a
host was dismissed for failing its readers, all its losses were dated from its last failed read, so `status` warned late (seed 130149 at
b18d48c).

## What it costs
The five readers came from five addresses, and a keeper's is public. A host that serves the keepers' addresses and nobody else now keeps its
seats, unless it signs a wrong share. `status` counts it as disputed after six failed routine probes in a row. A read that is tunnelled
through another host would catch wrong bytes, but still not withheld ones, as the tunnel could be the one withholding. It was left out.

The drill's liars treat every reader alike, and are caught as before. In two seeds with every kind of liar, on 48 hosts with a deadline of
30 s, the slowest of their slots was back in 13 s.
