# B795: after a restore and `end-wait`, a file that only revoked hosts hold stays `not_found`

Status: fixed.

## How it showed
Found by a model that tested the fix of [B733](b733-revoked-hosts-after-a-lost-catalog.md), on real processes at 2 of 5. The keeper was backed up, two more files joined a group, and all five of its holders were revoked.
The keeper was restored before other hosts had their slots, and told the revocations again. The admin ran `end-wait` while the five were off, and then started them.
The group's older files were rebuilt from them. The two newer ones stayed `not_found`, in two runs of two, and `status` warned of nothing.
So they did in five runs of six in which the hosts were started some seconds before `end-wait`, which counted them as unheard.
That breaks P16 and P35, and what `end-wait` prints: that such a file is `not_found` only until one of its hosts comes back.

The files came back if the hosts were not revoked, or one of the five was not, or they had run for a proof period before `end-wait`, or the catalog had been erased rather than restored.
The build before the fix of B733 does the same, so that fix should stay.

## Cause
What a revoked host keeps beyond a list is never recorded, so it withholds no `not_found`. It can only join the list, by `relist` in `keeper/recovery/spares.go`, and after the admin's word only in a group that lists nothing (`extrasOf` in `unlisted.go`).
`end-wait` takes no last inventory of a revoked host, which is asked once a period.

## What was tried
Revoked hosts' proofs were let count after the word too, for any shelf that was labelled before the loss. The file was then read and rebuilt, in the test below.
But two revoked hosts, at 2 of 4, then had a file of their own listed and copied to a new group, and withheld it. Its repairs were still failing after 35 tries. Revoking is what stops that,
and after any lost catalog it would never again have done so. That was judged worse than this bug, which has a way out, and the change was not kept.

To have `end-wait` ask the revoked hosts would help those that run. That was not tried.

## Fix
The file is no longer denied, since [only a catalog that was never lost says `not_found`](../not-found-only-if-never-lost.md). It is `unavailable`, as all its hosts are revoked.
To have it listed, let those hosts run for a proof period before `end-wait`. If it is too late for that, start the keepers with `--restored` again, and wait as long.

## Tests
`TestAFileThatOnlyRevokedHostsHoldIsNotDeniedOnceTheyAreBack` in `internal/keeper/tests/keys`.
