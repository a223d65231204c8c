# B2492: one lost node of a name's listing stops `ls` and `get --name` until a resume, which can drop sound files if the top node is lost too

Status: fixed.

## How it showed
A model that tested names found it on real processes. It destroyed over n−k hosts of the group that had the first night's leaf. A later `put --name --remove` succeeded.
`get --name` then restored none of 4,100 files, though 2,100 were sound, and `name resume` began the name empty (P15, P169).

## Cause
A walk of the listing ends at the first node that it cannot read. A resume gave up each version that had a lost node, and versions share their nodes.

## The first fix
A resume built on the highest whole version, and added what the highest damaged one's other nodes showed. That kept all 2,100 files. But `ls` and `get --name` still stopped until the resume, and the lost node's keys then became absent or older.
With the top node lost too, it kept 2 keys of 4,503. It also caused [B2615](b2615-a-resume-starves-beside-a-writer.md), [B2616](b2616-a-resume-keeps-half-of-a-rename.md) and [B2660](b2660-a-resume-after-a-change-of-key-dropped-sound-keys.md).

## Fix
[A lost node is a gap](../a-lost-node-is-a-gap.md), and that salvage is deleted. Every command goes on past a gap and exits 4, a resume keeps it, and `name mend` fills or deletes it.

## Cost
With the top node lost, the gap is nearly the whole name until its owner fills it from an earlier version.

## Tests
`keeper/tests/names/lost_listing_test.go`, `keeper/tests/names/filling_gaps_test.go`, `listing/gap_test.go` and `e2e/names_gap_test.go`.
