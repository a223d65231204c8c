# B3391: two fetches at one instant could each begin a sweep of all hosts

Status: fixed.

## How it showed
`TestExpectedFilesShareOneSweepAndOneWaitForSilentKeepers` failed now and then under the race detector, with two sweeps.

## Cause
A fetch looked for its file's sweep, and joined the next one, in two steps. Another fetch's sweep could begin between them, and ask about that file too.

## Fix
A fetch follows such a sweep. See `TestAFetchJoinsTheSweepThatHasJustBegunToAskAboutItsFile`.
