# B2880: after a lost catalog, an upgraded network stored with no limit and without its admin's word on sides

Status: fixed.

## How it showed
A second model tried it on real processes, at 2 of 6 (P93). A network of ba470c3f with three invitations was upgraded, and rightly refused stores until sides were signed.
Its catalog was then lost while the third invitation's hosts were off. Stores were taken again, and within 25 s nine new files depended on one invitation and the guests. `status` had no warning of that, and `groups_exposed` was 0.

## Cause
Under a set that is silent on sides, the keepers count the invitations in their host records. A new catalog has records of only the hosts that it has heard. So this was [B2590](b2590-an-outage-lifts-the-limit-on-an-invitation.md) again.

## Fix
Under such a set, a catalog that has ever been lost takes no store until the admin has signed sides, or their absence.
To wait only until the hosts with seats are back would not do: an invitation whose hosts are gone for good would still be forgotten.
Closing an open network with under three invitations now signs that there are no sides, as `init` does, so that it never waits.

## Cost
An upgraded network with one or two invitations, whose admin skipped that step of the upgrade, needs one command after a lost catalog. The same goes for one whose admin has had the keepers go on without some hosts.
P28's scope has gained "In a closed network that was upgraded they then also wait for the admin's word on sides."
Until then, repair keeps the old limit only once three invitations have been heard, as at ba470c3f.

## Tests
`TestALostCatalogDoesNotStandInForTheAdminsWordOnSides` in `internal/keeper/tests/members`, and `TestTheReleasedNetworkIsOpenUntilItsHostsAreInvited` in `e2e`.
Three tests of witnesses that store after a lost catalog now begin with a new network's set, and the archive of 779d6422 is now signed `--none`, as the changelog says.
