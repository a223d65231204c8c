# B3693: `tagged_share` in `status` stays under 1 while files are being stored

Status: open. Effect: requests.

## How it showed
By reading, and then [on real processes](../trying-to-forge-a-sum.md): while files came, the share was under 1 in 14 of 15 looks.

## Cause
Files of open groups count as not yet tagged, and a network that keeps storing nearly always has some. The runbook waits for a `tagged_share` of 1 before extra keepers go, and so does P385's scope, which may then never end.
The share could leave out open groups. But tests and drills wait for 1 to know that new files have tags, so they would need another sign.

## Tests
Expected failure: `TestTheTaggedShareReachesOneWhileFilesAreBeingStored` in `internal/keeper/tests/proofs`.

## Known issue
Under sums, `tagged_share` stays just under 1 while files are being stored. An epoch's tagging is over once it stops rising there.
