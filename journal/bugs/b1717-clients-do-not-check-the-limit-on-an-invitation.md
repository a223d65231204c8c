# B1717: a stolen keeper's key can put a whole file on one invitation's hosts

Status: open. Effect: loss.

## How it showed
A model that reviewed the known limits read it in the code (P93).

## Cause
Only keepers enforce the limit. A client sees each host's invitation, but cannot know whether three are in use.

## Why it is open
The admin would have to sign that into the set, and sign again whenever an invitation's last host leaves, or stores would stop. No fix was built.

## Tests
`TestNothingIsAcknowledgedWithEverySeatUnderOneInvitationOfThree` in `client` is expected to fail.

## Known issue
It takes both a keeper's key and a private invitation. Remove the keeper and revoke the invitation.
