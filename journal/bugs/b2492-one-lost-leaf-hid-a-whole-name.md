# B2492: one lost node of a name's listing stops `ls` and `get --name` until a resume, which can drop sound files if the top node is lost too

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested names found it on real processes. It destroyed over n−k hosts of the group that had the first night's leaf. A later `put --name --remove` succeeded.
`get --name` then restored none of 4,100 files, though 2,100 were sound, and `name resume` began the name empty (P15, P169).

## Cause
A walk of the listing ends at the first node that it cannot read. A resume gave up each version that had a lost node, and versions share their nodes.

## Fix
A resume still builds on the highest whole version. It now adds every write and deletion that the highest damaged version's other nodes show, after a lost catalog too (`salvage` in `client/name_resume.go`).
A node is left out only once the keepers call it lost or do not know it, and nothing is taken from a version that has an undecided rival. For a revoked key, see [B2660](b2660-a-resume-after-a-change-of-key-dropped-sound-keys.md).
In the rerun the resume kept all 2,100 files. Once the first night had been stored again, all 4,100 were restored, by release 0.1.0 too.

## Cost
Such a resume holds those changes in memory, and stores their part of the listing again, which takes quota. Its JSON has a new field, `changes_salvaged`.
As before, a key of the lost node goes back to what the whole version had.

## What is left
Until the resume, `ls` and `get --name` stop at the lost node, with exit 4. Other keys can be read by their prefixes.
A resume can keep half of a rename ([B2616](b2616-a-resume-keeps-half-of-a-rename.md)), and may not finish beside a writer ([B2615](b2615-a-resume-starves-beside-a-writer.md)).

If the newest top node is lost as well as an old leaf, the resume keeps almost nothing: 2 of 4,503 keys, where an older version still showed 2,700. A model that tested the fix found that.
Those are read from `NAME@N/PREFIX`. To lay every damaged version over the last would read the whole listing once for each, and was not built.

By reading, if that node's hosts return after the resume, its keys do not return to the name. As for any forgotten version (P99), they are read from `NAME@N`.

Two models that read the code gave these leads, which nobody has reproduced:
- A plain resume looks at every lower version, and not only at ancestors. So a lost node's keys could come from a version that an earlier resume had left out, unless its key is revoked.
- If a version's signature cannot be read for a moment, a resume may pass over it, or not find its parent.

## Tests
The tests of a resume in `keeper/names_lostlisting_test.go`. Expected failures: `TestALostLeafKeepsNoOtherKeyFromARestore` and `TestAResumeKeepsAnOlderVersionsKeysIfTheTopNodeIsLostToo`.
