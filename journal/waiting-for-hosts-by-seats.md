# When a keeper may say `not_found` after losing its catalog

- **Problem.** A keeper that had lost its catalog took its new catalog for complete once k hosts had shown their shelves and no more came.
  It then said `not_found` of files on the others.
- **Options.** Wait longer; count hosts, groups or seats against a signed number; sign each host's own count; sign a list of the hosts.
- **Choice.** The list, called a tally. Every host saves it, and nothing is `not_found` until the hosts of nine tenths of its seats have
  shown their shelves (are *heard*), or the admin runs `end-wait`.
- **Figure.** Counting seats from labels was fixed again and again, and still failed four tests. The tally passes them, and needs no label
  or proof.

## Options
| option | why not |
|---|---|
| a longer quiet time | a partition can outlast any |
| a signed number of hosts | keys are free. A thousand that hold nothing would complete the count, or hold it open |
| a signed number of groups | one shelf makes a group known, and says nothing of the files that were stored in it after a snapshot |
| a signed number of seats, counted from the shelves that hosts show | built first, and replaced: see below |
| each host's own count, signed beside the total | counts of different ages do not add up. A host that has been replaced and its successor both have one for the same seat, and an attacker can save the best of each key |
| **a signed list of the hosts, with their seats** | chosen. It is one statement of one moment, so any one honest host brings all of it, and nothing that a host shows adds to its share |

## Why counting shelves failed
It did what it was built for. With 24 of 48 hosts out of reach, 7 acknowledged files had been `not_found`; then none was, and all 240 were
read once the hosts were back (one run). But it had to infer which shelves were from before the loss, and whose seat each was.
[Attackers](getting-round-the-hosts-guards.md) got round that with old labels, two shelves for one seat, forged marks and late marks, and
each fix added state. These still failed when we replaced it (`keeper/tests/recovery/waiting_for_hosts_test.go`, `keeper/tests/long/second_loss_test.go`):

| test | result |
|---|---|
| the catalog is lost again after the wait has rebuilt the missing seats | it counted those, and the wait ended |
| the same, with a file stored during the first wait on other hosts | `not_found`. No model had reported this case |
| a removed key has made groups of junk | their seats ended the wait: `not_found` |
| a shelf gets a new label before its host is asked | it never counted, so the wait needed `end-wait` |

## What the tally needs
- **It must be small, since every host saves it.** The whole list for 40,000 hosts is 1.5 MB. Past 512 hosts it is a sample of 512 seats,
  which is 20 KB. One goes out every 13 minutes at that size, which is 1 MB/s for all keepers together, and each host sends it back once a
  period (arithmetic; not run at that size).
- **It outlives a second loss.** A waiting catalog signs the list that it waits for, unchanged, and a second one of the hosts that have held
  seats since. With one merged list, rebuilds and new files would dilute the missing hosts' share.
- **The newest must win, though marks can mislead.** A catalog that has heard only old hosts signs later marks and knows less. So tallies
  are ordered by the most seats ever counted, and then by mark.
- **A host that has lost its disk does not count as heard.** To count, a host must have a tally or an older shelf. Otherwise a file that is
  lost would be said never to have been stored.
- **A restart is a possible loss.** After a snapshot of a keeper and k hosts, nothing that is running knows that time has gone back. That
  catalog starts from its own count, and hosts that it gives up for gone go on counting. It knows its hosts, so fewer than k missing is
  enough.
- **Only `not_found` waits,** and the message to a volunteer that it is safe to leave. Handovers, relabelling and spreading used to wait for
  certainty too, which now may take days.

## Generations begin with the set's number
Hosts order labels by generation, and a lost catalog goes above the marks that hosts show. So a stolen key could lead honest keepers to the
highest number, and leave them there. A bound for each set only moved the problem: the key could sign a mark at the next set's bound. Now
the set's number is the top 12 bits, and a new set begins a new generation with a count of one. The record holds the signed set itself, so a
number for that set cannot have been written before it was signed.

Our first version began the recovery scan again with that generation, if a wait was going on. A removed key's labels count during a recovery
scan, and in the simulator one took a seat from an honest host two seconds after its removal (1 of 24 seeds with attackers and rollbacks).
Such a generation now continues the last one's recovery scan.

## What it costs
If all keepers restart while k or more hosts with over a tenth of the seats are gone for good, misses stay `unavailable` until the admin
says so. `status` gives the figures and the command. A file whose hosts are all among the last tenth is still reported as `not_found`. The
tally is a little old, and a sample: the [threat model](attacks-and-defences.md) has the limits.

## A wrong guess
We first let a keeper that starts later take the recorded end of the wait as its own. It would then have answered `stat` before it had heard
any host. It now makes its own short recovery scan, as before, and only skips the count.

## A slow host was never heard
In the simulator, at the true deadline, 5 of 60 seeds took sound shelves from a slow host after a lost catalog. A host gives up on its call
to join after 10 s, and the keeper's call back ended with it. A host that took longer to answer could so never join, and its seats seemed
vacant. The drill's deadline of 30 s had hidden that, as its whole grace is 5 s. The call back now has the grace, whatever the caller does.
Four of those seeds were run again, and pass.
