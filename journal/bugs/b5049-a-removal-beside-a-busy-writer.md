# B5049: beside a busy writer, `rm` or a mirror in a very large name took minutes, and stalled that writer

Status: fixed.

## How it showed
A model that tested S3 saw it on real processes. Beside a busy S3 writer, `rm` of one path took 100 s in a name of a million, and about 20 s in one of 300,000. Alone it takes 0.1 s (P9). The writer stood for 30 s, and got one 503.

## Cause
A transaction that has been overtaken looks for what the other writer changed, and it read all of both listings for that, at each try. So a gap anywhere in the name failed it too.

## Fix
`Record.Diff` goes down both trees, highest nodes first, and leaves out the subtrees that they share. It then looks up only the keys of the other nodes.
A resume still reads all of both, since it leaves the choice to the owner at any gap. The case of a million paths was not run again on real processes.

## Cost
It holds the keys of the nodes that differ in memory.

## Tests
`TestFindingAFewChangesReadsLittleOfALargeListing`, and `TestADiffHasJustTheChangesOrFailsAtAGap` on random histories, in `internal/format/listing`.
