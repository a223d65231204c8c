# B1541: `invitation revoke` left a later invitation of the same name working

Status: fixed.

## How it showed
A model that tested the admin's tools found it, in 3 runs of 3, with an older copy of the folder after `--overrule`. The command said "Revoked".

## Cause
It took the newest invitation in the folder's own record, which was revoked already. Adding one signs no set, so no copy can tell that another has used the name again.

## Fix
If the folder knows only revoked invitations of a name, the command revokes the next of that name's series, which is the one that any other copy would have made. A revocation that was cut off is only announced again.

## Cost
Repeating a revocation that has succeeded uses up one more of the network's 1,024.

## Tests
`TestAnOlderCopyRevokesTheInvitationThatHasTheNameNow` in `cli`.
