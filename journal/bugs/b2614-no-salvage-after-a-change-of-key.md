# B2614: after a key is revoked, `name resume` drops sound files along with a lost part of the listing

Status: open. Effect: wrong answer.

## How it showed
A model that tested the fix of [B2492](b2492-one-lost-leaf-hid-a-whole-name.md) passed a name to a new key, revoked the old one, and destroyed over n−k hosts of some leaves.
`name resume` exited 6, and advised going on from version 2 of 10, the last whole one. That left 301 of 6,300 keys, and 2,999 that could be read just before were 404 (P180, P181).
A resume from version 10 exited 0 but kept the lost nodes, so `ls` still exited 4. With no change of key, 3,962 keys were kept. 0.1.0 salvages nothing in any case.

## Cause
In `client/name_resume.go`, a resume takes a revoked key's version only if it is named, and one from a named version neither checks nodes nor salvages. With no whole version, the name begins empty.

## Why it is open
No fix was tried. A named version could be salvaged onto an empty listing. But that drops the lost nodes' keys which an older version still has, and the name then refuses a second resume.
To salvage onto that older version would trust one that the owner has not named, and that a thief may have signed.

## What to do
Fetch the sound prefixes with `get --name NAME@N/PREFIX`, where N was the latest version, and `put` them again. After the advised resume, that fetched all 2,999 on real processes.

## Test
`TestAResumeFromANamedVersionLeavesOutItsLostLeaf` in `internal/keeper` is expected to fail.
