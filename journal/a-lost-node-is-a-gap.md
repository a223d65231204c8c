# A lost node of a listing is a gap

## The problem
A listing is a tree whose nodes are stored files, and versions share them. One lost leaf stopped `ls` and `get --name` for the whole name, and the only way on was `name resume`.
That *salvaged*: it went back to the last whole version, and added what the damaged one's other nodes showed. So it guessed what the lost node had held, and turned "unknown" into "absent" or "older".
Four bugs came of that: [B2491](bugs/b2491-a-front-writes-over-a-lost-listing.md), [B2492](bugs/b2492-one-lost-leaf-hid-a-whole-name.md), [B2615](bugs/b2615-a-resume-starves-beside-a-writer.md) and [B2616](bugs/b2616-a-resume-keeps-half-of-a-rename.md).

## The rule
A key is present, absent or unknown. It is unknown if its path down the tree reaches a node that cannot be read before it meets a row. Only that node's return, a write of the key, or the owner's `name mend` changes that.
No format changes: the gap is the pointer to the lost node, which every later version keeps.

- **A walk** yields the gap, then the rows above the lost node, and goes on.
- **A write** that would push rows down into a gap keeps them in the parent's buffer, or in the record if the top node is lost. A node may have 4 MiB, so that ends at 1 MiB of rows, about 8,000 keys. Then any write that needs new nodes fails until the gap is mended.
- **A write into a gap** is taken if it needs nothing of the old row. The old row's dates are unknown, so they are taken to be up to an hour from now, and no reader gets a 304 by date. `put --name` does need the row, to refuse a stale file or a clash, and so fails just those files.
- **A resume** builds on the highest version whose own record can be read. If that has undecided rivals, a gap hides what each changed, so the owner must name one.
- **A mend** takes the tree apart along the paths to the gaps, puts the earlier version's rows in their place, and joins the subtrees again. Later rows and tombstones stay on top.

## Options
| option | result |
|---|---|
| Salvage | With a leaf lost, no key was listed until the resume. With the top node lost too, the resume kept 2 of 4,503 keys |
| Gaps, for reads only (a trial) | With a leaf lost, 3,334 of 4,001 keys were listed with no resume. Writers without the node failed once a buffer overflowed towards it, and a gap could never be ended |
| A row that marks a range as unknown | Not built. It is a new format, and loses the node's ID, so the keys would not return with the hosts |
| Fill by ordinary writes of the old rows | Not built. The lost node stays below them, so the range's absent keys stay unknown |
| A mend that is conditional only on the gaps' nodes | Not built. It would finish beside a writer, but what it does would differ from what it showed |

## Wrong guesses
- **The earlier version's own lost node can always be kept, under a narrower range.** A property test broke that after 1,152 cases. A node's range widens when its neighbour is deleted, so on its return it could bring back keys outside the filled range. Such a version now fills nothing of that gap.
- **A file in a gap fails by itself.** `put` stops after eight refusals in a row, and so skipped the sound files behind the gap. A gap no longer counts as a refusal.
- **Any read of a node can be cut at half of the time that is left.** In the check's scenario `names`, `ls --timeout 5s` with no keeper then reported a gap for a sound node, when little time was left ([B2640](bugs/b2640-ls-with-no-keeper-is-slow.md)). Now only the wait after a failed try is cut.

## Waiting
A read waits up to 30 s for a node's hosts. So that a gap costs that once, a walk waits for no node after its first failure, and a client waits for one node once in five minutes, though it asks at every use.
That wait takes at most half of the time that is left before a deadline, or `ls --timeout 10s` would end at the gap. `get --name --timeout` restores what it can first, and then waits for the gaps.

## What it costs
- A front that still has the node in memory sees no gap, and lists its keys rightly. Other readers do see one.
- Every write beside a lost top node carries all rows since the loss.
- The owner must find the version to fill from.

## Promises
None changed its words. P180's "the files of the highest one that can be read" now includes that version's gaps. P91 holds as before: a page that crosses a gap is an error.
