# B2617: `name resume` drops sound files if the listing's latest top node and an older leaf are both lost

Status: open. Effect: wrong answer.

## How it showed
A model that tested the fix of [B2492](b2492-one-lost-leaf-hid-a-whole-name.md) destroyed over n−k hosts of two groups. The resume exited 0 with a warning, and kept 301 of about 7,300 keys.
2,999 keys went whose hosts all ran, and which either loss alone leaves in the name. 0.1.0 salvages nothing in any case.

## Cause
`highestReadable` in `client/name_resume.go` keeps only the highest damaged version, whose tree cannot be entered. The sound leaves are reached only from lower ones.

## Why it is open
No fix was tried. The lower versions could be salvaged too, oldest first. That walks the listing once for each, and must not let one's key outlive a later one's deletion.

## What to do
Fetch the files from an earlier `NAME@N/PREFIX`, which still listed them after the resume, and `put` them again.

## Test
`TestAResumeKeepsSoundLeavesThoughTheLatestTopNodeIsLostToo` in `internal/keeper` is expected to fail.
