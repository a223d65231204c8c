# B865: guests that were a day old took files as soon as an invitation leaked

Status: fixed.

## How it showed
A closed network of real processes stored 2 of 6 on seven hosts of one invitation. A stranger ran 16 guests for 48 deadlines, which stands for a day, and then started them again with `invitation.txt`.
Of the next 60 files, 19 had five or six slots on the stranger's hosts, and were lost when it erased them. `status` had no warning.

## Cause
The limit on hosts under a day old gives the admin time to notice a leak. But a host's age counted from when it joined, and anyone may join as a guest.

## Fix
In a closed network, a host's first day begins again when it goes from guest to invited. Closing a network does not do that, since its hosts are invited while it is still open.
In the same run with the fix, the stranger had two slots of each of the 60 files.

The first fix missed a guest that stays away until the catalog has forgotten it, joins as a new invited host, and gets its age back from an old shelf's label. That was found by reading.
So an unknown host counts as newly invited too, unless a lost catalog is being rebuilt.

## What is left
Honest hosts whose invitation was revoked, and that are given another, also count as new for a day.

## Tests
`TestOldGuestsTakeNoFileWithANewlyLeakedInvitation` in `internal/keeper/tests/long`, and `TestAnUnknownHostIsNewlyInvitedUnlessTheCatalogWasLost` in its package `members`.
