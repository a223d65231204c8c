# B2163: a second `invitation revoke` revoked another ID, and did not say so

Status: fixed.

## How it showed
A model that tested the admin's commands noted it.

## Cause
The command revokes the next ID of the name's series on purpose. Another copy of the folder may have made that invitation, which leaves no trace in the swarm. But it printed what the first run did.

## Fix
It says that the name was revoked already, and what this run is for. To do nothing would leave a leaked invitation working under exit 0.

## Tests
`TestASecondRevocationOfANameSaysWhatItDoes` in `app/cli`.
