# B816: in a storm, honest hosts on slow links fell behind on their proofs and lost shelves

Status: fixed.

## How it showed
`drill storm --true-weight --hosts 40 --link 1200kbit --deadline 90s --liar --random 0.05 --over 0 --code lanes`. Its two slow hosts have 240 kbit/s, of which
their proofs need about two thirds. The keeper logged 249 overdue proofs, took both hosts for gone, and moved 164 of their slots.

## Cause
Proofs did not go first on a host's link, in three ways.
- Reads with credit had a weight of 740, against 260 for proofs, and reads earn credit for 30% of the link. That left proofs about 55%.
- Heartbeats shared a queue with proofs, so a ping waited behind a piece of each open challenge. With 64 of those it waited six seconds, and the host seemed silent.
- A host that was given a limit never measured its link. If the link was slower, the queue formed in the modem, where nothing goes first.

## Fix
- Once proofs have lately needed over a fifth of the link, they get seven eighths of it.
- Short control messages have a queue of their own.
- A given limit is only a ceiling. The host lowers it if a queue stands while the link carries clearly less, and tells the keepers. It goes back to the given limit if no keeper can be asked.

The same storm then had 36 overdue proofs, and no slow host lost a slot. [The other runs](../the-targets-storm.md).

## Cost
While a host is behind on its proofs, its readers and rebuilders share an eighth of its link. A busy host with a limit asks a keeper the time every three seconds.

## Tests
`TestASlowHostKeepsUpWithItsProofsAndHeartbeats` and `TestALinkThatIsSlowerThanItsLimitKeepsNoQueue` in `host/link`.
