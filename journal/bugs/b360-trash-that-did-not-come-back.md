# B360: after a lost catalog, files in the trash of leaving hosts were lost

Status: fixed.

## How it showed
Found by a model that tested the admin's tools, and wrote none of the code. On real processes, four hosts left and were stopped, a keeper was removed, the successors died, and the catalog was lost or restored.
With the four running again, up to four files were `not_found` or `unavailable` for good, and `host leave` told each host that its folder could be deleted. That happened in three runs of four.
With the leaving cancelled, all were repaired. If the removed key had been revoked too, files were lost whether the hosts were leaving or not. That breaks P11, P16 and P42.

## Cause
A shelf with no current keeper's list must come out of the trash, since its files are listed from proofs. A leaving host refused that as it would a new shelf. The keeper did not try again,
and called the trash of a group that it did not know unneeded once it had the host's inventory. A shelf with a revoked label was not asked for at all.

## Fix
- A leaving host takes a shelf out of the trash under that shelf's own label (`openShelf` in `host/orders.go`).
- While its group is unknown, each inventory asks again, also if the label is revoked (`recovery/spares.go`). Files under a revoked label are then read and warned of, and not repaired: that is [B250](b250-revoked-while-hosts-were-away.md).
- Trash of an unknown group is never safe to delete (`report/account.go`). It already never expired.

## Cost
After a lost catalog, `host leave` does not end while the host has trash of an unknown group that cannot come back, as when its head is damaged, or that came back under a revoked label.
A leaving host that still runs 6f841ff goes on refusing. Its files are then unlisted until it is upgraded or the admin runs `untrash`, but it is not called safe while their group is unknown.

## Tests
`TestAnOpenGroupIsRecoveredFromTheTrashOfHostsThatAreLeaving`, `TestTrashOfALostGroupIsNeededUntilItsHostBringsItBack` and `TestAFileInTheTrashThatOnlyARevokedKeySignedForIsReadAndWarnedOf` in `keeper/tests/trash`.

## Attacked
By a model that wrote none of the fix, on real processes. It held with the catalog lost, with hosts that returned ten seconds apart, and with 30 kills of the hosts and the keeper as they returned.
It did not hold for a backup that listed some of a group's files, or for leaving hosts on 6f841ff, whose files were `not_found`: [B380](b380-trash-of-a-group-that-a-backup-lists.md), which also has an empty group's shelf asked for again.
What is left of the costs above is [B381](b381-a-revoked-label-keeps-a-host-from-leaving.md) and [B382](b382-unsealed-trash-on-an-earlier-version.md). Trash with a damaged head was not run.
