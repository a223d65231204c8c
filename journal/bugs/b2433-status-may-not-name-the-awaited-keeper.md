# B2433: after a change of members, `status` does not always name the keeper that is awaited

Status: fixed.

## How it showed
A model that tested the admin's tools changed the members while some were down, on real processes (P286). `status` named them in 4 to 8 calls of 12. The rest said only that there was no quorum.

## Cause
Only the member that would found the quorum asks the former ones, and `status` shows the first keeper's answer that comes.

## Fix
The founder names those keepers in the status that the other members already poll, and they repeat it. No call is added.
At first they stopped repeating it once they took the waiting founder for stalled, which made the test fail under the race detector. They now read it before that, and the test lasts long enough to see it.

## Tests
`TestEveryNewMemberNamesTheFormerOneThatIsAwaited` in `catalog/quorum`.
