# A host keeps what it has proved

A short packing list, a rebuild order or an overlapping upload could each destroy acknowledged slots, and a host found its slots by
searching bytes that an operator had chosen. It needed a record of its own: either a secret in each slot's header, or a log of the
places that it has accepted. We chose the log, in the shelf's own file and under the slot's own sync.
An upload still costs one sync, and 0.53 ms instead of 0.45. A sealed shelf takes 12 KiB more for every 45 files.

## How we knew
`host/kept_test.go` makes seven attacks on an open shelf and on a sealed one: three lists, two rebuilds and two uploads. At first it
failed, as did two more tests there. In one, a failed rebuild erased a slot whose header said `v2`. In the other, a slot forged inside
an unfinished upload hid the next file from a keeper that had lost its catalog.

All had one cause. Other people's words decided what a host held: the list said what to free, and the ticket or order said where to write.

## The rule
- A place is logged before any byte of its slot is written, and the slot begins with `unfinished slot.` until its header replaces that.
- Only a logged place is ever freed, and only if it is unfinished, or is an upload that nobody has challenged since the host started.
- A write needs a place that holds only zeros, or the same slot by the log or by its header. Anything else is refused.

So bytes that the host cannot account for need no rule of their own. Nothing frees them, and nothing may be written over them.

## Options for the record
These were weighed, and only the last was built.
1. **A secret in each header's checksum.** It costs no write, and stops forgery. But the header is then the only record, so when a
   disk loses that page the host cannot tell the true replacement from another file. It must take any, or none. The secret would
   also be lost with the shelf's head, and the slot's format would change.
2. **The packing list as the record.** A keeper's key can replace it, and an open shelf has none.
3. **A file beside the shelf.** A second sync for every store, and two files that a copy can part.
4. **A page of log for every upload.** No page is ever rewritten, but it adds a third to the slot of a 64 KiB file.
5. **A log whose last page is rewritten.** Chosen. It only grows: a new place cancels those that it overlaps, and a freed one reads as zeros.

A rewritten page can be torn, and with it places that were confirmed long ago. Two copies written in turn would do if uploads waited for
each other's syncs. They do not, so there are three: one synced, one being synced and one being written. Sealing, and the scrub, bring
each page to two full copies.

## Where the packing list goes
It lay after the last listed slot. That is exactly where a kept but unlisted slot lies, and where the next goes when a list grows.
Looking for a gap would only move the problem, since a later list may name any offset. So the list has two fixed areas ahead of the
slots, which now begin at 2 MiB. That is a hole on most file systems, and 2 MiB a shelf on one that has no holes.

This also mended a full disk. Each new page of the log takes a page for the list, so sealing needs no room. We filled the disk of a host
that had an open shelf. Before, the keeper ordered four mends, all of which failed, and moved the sound shelf. Now it was sealed where
it lay. That cannot work on a copy-on-write file system, or for a list that grows, so a keeper also no longer doubts a shelf that is too full for its list.

## Mending in place
The replacement is made and synced in a file of its own, and only the pages that differ are copied in. That seemed enough, since no good
page is written. But a bad cell can share a page with the slot's header, and to tear that page puts every good cell out of reach.
So the file stays until the shelf is synced, and the next start finishes the copy. A mended slot costs three syncs.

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
The power test now has thirteen steps and 29,817 losses, and checks that every confirmed slot is still kept. Six precautions were taken out in turn:

| taken out | caught by |
|---|---|
| all copies of a log's page but one | both power tests, among others |
| the third copy | uploads that overlap each other's syncs |
| the sync of a rebuild's places before their slots | the power test |
| the sync of a replacement | power cuts in a mend |
| finishing a mend at the start | nothing, at first: eight cuts happened to tear no page. It now makes 24 |
| the sync before a restarted host writes to the log | nothing, at first. It takes three kills in a row, which a test now makes |

On running swarms: with ten forged slots and a lost catalog, all ten honest files kept their 24 slots, where all had been erased. With
slot headers of an unknown version on seven hosts of nine, the shelves took the same 8,172 KiB two deadlines later. Five power cuts in mid-store left 425 of 425 files whole.

## Wrong guesses
- **That a proof need not read the log.** It names its offset, so it searches nothing. But the offset may be that of a slot forged inside an
  upload, and the host would prove what the next seal frees. Reading the log is the 1.4 ms above. It was 6.2 while all three copies were decoded.
- **That a host never has to search.** A shelf that had lost the front of its file kept nothing by its log, and so could be handed over
  with no challenge. A handover now also searches outside the logged places. What it finds can only make the host hold on.

## What it does not do
- After a restart every finished upload is kept, whether or not it was ever committed. `status` counts these as `slots_unlisted`, and `purge` frees them.
- A shelf whose log and slot headers are both destroyed cannot be mended in place. It moves, or its owner deletes the file.
