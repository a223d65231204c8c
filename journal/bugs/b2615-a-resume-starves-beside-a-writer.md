# B2615: `name resume` does not finish while an S3 front writes onto the lost listing, and blames the keepers

Status: open. Effect: requests.

## How it showed
A model that tested the fix of [B2491](b2491-a-front-writes-over-a-lost-listing.md) destroyed some leaves, while a front that had them in memory took two PUTs a second or more.
`name resume --timeout 30s` exited 4 and said that no keeper could answer, though the keeper was sound (P180). With the writers stopped it took 2.5 to 8.6 s, and kept every write.

## Cause
By reading, a resume walks every version back to a whole one, and begins again whenever a write overtakes it.

## Why it is open
No fix was tried. A faster walk would still lose to a faster writer. Writers would have to be held off while it runs.

## What to do
Stop the name's writers for the resume.

## Test
`TestAResumeFinishesBesideAWriterThatRemembersTheLostLeaf` in `internal/keeper` is expected to fail.
