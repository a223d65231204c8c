# B2433: after a change of members, `status` does not always name the keeper that is awaited

Status: open. Effect: requests.

## How it showed
A model that tested the admin's tools changed the members while some were down, on real processes (P286). `status` named them in 4 to 8 calls of 12. The rest said only that there was no quorum.

## Cause
Only the member that would found the quorum asks the former ones, and `status` shows the first keeper's answer that comes.

## Why it is open
It was found late, and no fix has been tried. To have every member ask would add calls to dead keepers to the loop that times a founding.

## Tests
Expected failure: `TestEveryNewMemberNamesTheFormerOneThatIsAwaited` in `catalog/quorum`.

## Known issue
Run `status` again, or look for "waiting for former members" in the members' logs.
