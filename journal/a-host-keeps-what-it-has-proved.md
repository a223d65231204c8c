# A host keeps what it has proved

- **Problem.** A short packing list, a rebuild order or an overlapping upload could each destroy acknowledged slots. A host also found its
  slots by searching bytes that an operator had chosen.
- **Options.** The host needs its own record of what it holds: a secret tag in each slot's header, or a log of the places (byte ranges) that
  it has accepted.
- **Choice.** First the log, in the shelf's own file and under the slot's own sync. Four reviews then got round the log, so headers now have
  the tag as well, and the tag outranks the log: see [the second design](#the-second-design-tagged-headers).
- **Figure.** An upload still costs one sync, and 0.53 ms instead of 0.45. A sealed shelf takes 12 KiB more for every 45 files.

## How we knew
`host/kept_test.go` makes seven attacks on an open shelf and on a sealed one: three lists, two rebuilds and two uploads. At first it
failed, as did two more tests there. In one, a failed rebuild erased a slot whose header said `v2`. In the other, a slot forged inside
an unfinished upload hid the next file from a keeper that had lost its catalog.

All had one cause. Messages from others decided what a host held: the list said what to free, and the ticket or order said where to write.

## The rule of the first design
- A place is logged before any byte of its slot is written, and the slot begins with `unfinished slot.` until its header replaces that.
- Only a logged place is ever freed, and only if it is unfinished, or is an upload that nobody has challenged since the host started.
- A write needs a place that holds only zeros, or the same slot by the log or by its header. Anything else is refused.

So bytes that the host cannot account for need no rule of their own. Nothing frees them, and nothing may be written over them.

## Options for the record
These were weighed, and only the last was built at first.
1. **A secret in each header's checksum.** It costs no write, and stops forgery. But the header is then the only record, so when a
   disk loses that page the host cannot tell the true replacement from another file. It must take any, or none. The secret would
   also be lost with the shelf's head, and the slot's format would change.
2. **The packing list as the record.** A keeper's key can replace it, and an open shelf has none.
3. **A file beside the shelf.** A second sync for every store, and two files that can be separated when a folder is copied.
4. **A page of log for every upload.** No page is ever rewritten, but it adds a third to the slot of a 64 KiB file.
5. **A log whose last page is rewritten.** Chosen. It only grows: a new place cancels those that it overlaps, and a freed one reads as zeros.

A rewritten page can be torn, and with it places that were confirmed long ago. Two copies written in turn would do if uploads waited for
each other's syncs. They do not, so there are three: one synced, one being synced and one being written. Sealing, and the scrub, bring
each page to two full copies.

## Where the packing list goes
The packing list used to lie after the last listed slot. That is exactly where a kept but unlisted slot lies, and where the next slot goes
when a list grows. Looking for a gap would only move the problem, since a later list may name any offset. So the list has two fixed areas
ahead of the slots, which now begin at 2 MiB. The unused part takes no space on most file systems, and 2 MiB a shelf on one without sparse
files.

This also fixed sealing on a full disk. Each new page of the log reserves a page for the list, so sealing needs no room. We filled the disk
of a host that had an open shelf. Before, the keeper ordered four in-place repairs, all of which failed, and moved the sound shelf. Now it
was sealed where it lay. That cannot work on a copy-on-write file system, or for a list that grows, so a keeper also no longer counts it as
a fault when a disk is too full for a shelf's list.

## Repairing a slot in place
The replacement is made and synced in a file of its own, and only the pages that differ are copied in. That seemed enough, since no good
page is written. But a bad cell can share a page with the slot's header, and to tear that page puts every good cell out of reach.
So the file stays until the shelf is synced, and the next start finishes the copy. A repaired slot costs three syncs.

## What it costs
Three alternating runs on four cores and ext4, with other work on the machine; medians.

| | before | after |
|---|---|---|
| an upload of a 12 KiB slot, with its sync | 0.45 ms | 0.53 ms |
| proving all of a shelf of 60 files, from the page cache | 0.98 ms | 0.95 ms |
| proving 256 slots of 4,096 | 3.8 ms | 5.4 ms |
| proving 1 slot of 4,096 | 0.03 ms | 1.4 ms |
| disk read for a proof of a 64 KiB file, cold (one run) | 36.4 KiB | 36.6 KiB |

A hard disk was not measured. There the log's page may cost each sync one more seek.

## How we know that it holds
The power-cut test now has thirteen steps and 29,817 simulated cuts, and checks that every confirmed slot is still kept. Six precautions
were taken out in turn:

| taken out | caught by |
|---|---|
| all copies of a log's page but one | both power tests, among others |
| the third copy | uploads that overlap each other's syncs |
| the sync of a rebuild's places before their slots | the power test |
| the sync of a replacement | power cuts during an in-place repair |
| finishing an in-place repair at start-up | nothing, at first: eight cuts happened to tear no page. It now makes 24 |
| the sync before a restarted host writes to the log | nothing, at first. It takes three kills in a row, which a test now makes |

On running swarms: with ten forged slots and a lost catalog, all ten honest files kept their 24 slots, where all had been erased. With slot
headers of an unknown version on seven hosts of nine, the shelves took the same 8,172 KiB two deadlines later. Five power cuts in mid-store
left 425 of 425 files whole.

## Wrong guesses
- **That a proof need not read the log.** A challenge names its offset, so the host searches nothing. But the offset may be that of a slot
  forged inside an upload, and the host would prove what the next seal frees. Reading the log is the 1.4 ms above. It was 6.2 while all
  three copies were decoded.
- **That a host never has to search.** A shelf that had lost the front of its file had no kept slot according to its log, and so could be
  handed over with no challenge. A handover now also searches outside the logged places. What it finds can only make the host keep the
  shelf.

## The second design: tagged headers
[Four reviews](getting-round-the-hosts-guards.md) each destroyed a proved slot, and nearly always in one of two ways. The log was old or
unreadable, and the host fell back on headers, which a stranger can forge. Or a slot was confirmed in the time between its last byte and its
sync. Each fix added a special case, and the next review got round it.

| option | outcome |
|---|---|
| refuse an upload that holds a header which is valid where it lies | no secret is needed. But a lying host could accept such a slot, and then no honest host could rebuild it. Not built |
| never free or overwrite a byte that is not zero, and drop the log | a place inside a file of zeros looks free and yet is in use. A slot whose first page is torn could not be repaired, and a forged slot would keep its shelf from ever being dropped. Not built |
| tag the headers, and drop the log | a slot that has lost its header cannot be identified, so the host must take any replacement or none. An inventory would read every header. Not built |
| **tag the headers, and keep the log for slots that have none** | chosen |

The rules are now these.
- **Half of the header's checksum became a tag,** keyed by a secret that follows from the host's private key and the shelf's ID. No length
  changed, and a reader without the key checks the other half as before. The host never sends a header. It does not even serve an untagged
  slot, whose span could cover a true header.
- **Tagged slots never overlap.** What has been freed is synced before another place is logged. So a search may skip each slot that it
  finds, and costs one read a slot.
- **The log is corrected from the headers** before the first write or freeing, once for each reading of it, and for every handover. That one
  function replaced five that each guessed whether a logged place could belong to another slot. A page that cannot be read stops it, unless
  a log that was read in full accounts for that page.
- **Every proof comes from `Shelf.Keep`,** which returns a slot once it is kept and synced. A slot is absent until its writer has ended, so
  no challenge waits for an upload. A killed host may have left any slot in the page cache, so each shelf is synced once after a start,
  before its first proof.
- **A slot is kept as soon as a list names it,** and not when the seal has been written.
- **A failed sync leaves an empty file** beside the shelf, for the next process. The file needs no sync: a power cut that loses it also
  empties the page cache.

Nothing in this depends on a slot being one stretch of bytes, only on its having a header from which its extent follows.

The tests of `internal/host/shelf` have eight attacks that worked on the first design. Three were not known: an upload over the zeros of a
slot that the log has lost; a rebuild that counts a forged slot as made; and the freeing of a listed slot, by an upload that fails during
the seal or by the seal after one that failed. The test that races random orders now also loses copies of the log between rounds, and no
longer syncs after a proof: in 3,000 runs every proved slot stayed whole and kept.

On a file system in memory, with the machine busy; medians of alternating runs:

| | first design | second |
|---|---|---|
| an upload of a 12 KiB slot and its confirmation, 1,000 to a shelf (21 runs) | 102 µs | 102 µs; 78 once the list of places was no longer copied for each |
| proving 1 slot of 4,096, which no longer reads the log (7 runs) | 1.53 ms | 0.03 ms |

A hard disk was not measured. There the scan of headers costs a seek for each slot, and is made when a shelf that was idle is rebuilt,
purged, scrubbed or handed over. The package did not get shorter: about 200 lines of guesses went, and as many came for that scan, the
record of syncs and a second kind of nonce.

We were wrong to think that the secret would be lost with the shelf's head, since it need not be on the shelf at all. And we first planned
to have `Keep` sync a slot whose upload is still under way. A keeper's challenge would then have waited for a stuck disk, which an existing
test forbids.

## Slots that a power cut tore
An upload writes its header last and then syncs once, but a disk may reorder the writes. So a power cut could leave a true header on part of
a body. The next process proved that slot: with a quarter missing it passed 712 challenges of 1,000, and a store could be acknowledged on
it.

| option | outcome |
|---|---|
| sync the body, and then the header | a second sync for every upload. Not built |
| read every slot in full before its first proof by each process | every restart reads the whole disk. Not built |
| mark the header after the sync | that rewrites a page of a slot which may be proved already, and a cut could tear it. Not built |
| trust whatever a seal lists | a seal can come after the cut, and rebuilds, copies and purges change sealed shelves. Not built |
| **a flag in the shelf's head, like a file system's clean bit** | chosen |

- A process trusts all slots of a shelf that it made, or that had the flag set when it opened it. On any other shelf it reads each slot in
  full before its first proof, and remembers that.
- The flag is taken off, durably, before any slot is written or purged. A new shelf begins without it, so uploads pay nothing. The first
  in-place repair of a sealed shelf pays three syncs.
- A seal sets the flag if the process trusts all slots and none is being written. Otherwise the scrub does, once it has read them all.
- An in-place repair that fails halfway, or the copy that follows a failed sync, makes the process read slots in full again.

So a restart costs one reading of the shelves that were open or being repaired, and of those sealed after an earlier restart and not yet
scrubbed. A shelf that keeps a torn slot is read after every restart, until that slot is repaired or purged. We did not time this on a hard
disk.

The replacement for a damaged slot is now applied as soon as its shelf has been copied after a failed sync, and a start makes that copy
itself if it finds a replacement.

The random orders of `shelf/orders_test.go` met a torn slot within 16 runs before the fix. We first thought that a slot which reads whole
after a sync is durable. One run in 19,600 showed otherwise: a cut had left the file too short, and another slot's unsynced write made it
longer. Now no slot is proved beyond the length that was last synced. After that, 21,000 runs with 86,862 proofs found nothing.

## What it does not do
- After a restart every finished upload is kept, whether or not it was ever committed. `status` counts these as `slots_unlisted`, and
  `purge` frees them.
- A host that loses its private key can prove none of its slots. They stay, `inspect` finds them, and a rebuild repairs them in place.
- A shelf whose log and slot headers are both destroyed cannot be repaired in place. It moves, or its owner deletes the file.
