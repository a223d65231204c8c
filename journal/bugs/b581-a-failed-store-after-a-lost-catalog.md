# B581: after a lost catalog, what a failed store left cannot be purged

Status: open. Effect: requests.

## How it showed
Found by a model that tested the operator's tools, on real processes. A `put` was killed when one host of four had its slot, and that host restarted. The keeper was later started with empty data, heard every host,
and was given `end-wait`. From then on `status` warned of a file in no packing list, `purge` showed nothing, `host leave` failed on that host, and `operator revoke` refused a removed keeper's key.
That breaks P44, P48 and P78. No data is lost. Without the loss of the catalog, `purge` frees the slot.

A slot that was purged shortly before the loss is caught too. Unsealed trash comes back after a loss ([B380](b380-trash-of-a-group-that-a-backup-lists.md)), and is then spared like any other. That was seen on fake time.

## Cause
`purge` spares every slot from lost history whose file has no whole copy, since it once took the last slots of an acknowledged file ([B12](b12-purge-of-an-acknowledged-file.md)). That has no end.

## What was tried
**To purge such a slot once the keepers know of no unheard host**, by the tally or by the catalog. That freed the failed store's slot. It also offered a slot of an acknowledged file, whose other hosts were only off, in three cases:
a restart of the keepers after `end-wait`, a second loss of the catalog, and B12's own test, where the catalog is lost just after the store. The keepers then know of none of those hosts.
A later fix of [B250](b250-revoked-while-hosts-were-away.md) has them remember through a restart, which leaves the other two. In a large swarm a tally is only a sample, too. So the rule was not kept.

**To purge a slot that over n−k of the group's first holders lack** was built for [B89](b89-false-records-outlast-a-key.md). The failed store's slot was still spared, in three runs of three.

**Other evidence** was considered, and not built.
- The group's other shelves lack the file. But those of an empty group are dropped, and one that was rebuilt after a loss lacks an acknowledged file too.
- The list that was sealed before the loss omits the file. But a seal does not say whether its catalog had lost anything, and is replaced by later ones.
- The slot was never proved. But a host knows that only until it restarts.

With what the disks record today, no rule can be right, for the reason in [B55](b55-the-admins-word.md). A store that failed, and an acknowledged file whose other hosts are off and unknown to the catalog, leave the same bytes on
every running machine. A fix needs a new record on the shelf, signed before the loss, that the store failed. Or it needs a way to hand a lone unlisted slot to another host, which would end all but the warning.

The runbook said that `purge` frees such a slot. It now gives the steps below. On real processes they ended the warning, and `host leave` and `operator revoke` then succeeded.

## Cost
None.

## Tests
Expected failures: `TestWhatAFailedStoreLeftCanBePurgedAfterALostCatalog` and `TestWhatWasPurgedDoesNotComeBackForGoodAfterALostCatalog`, in `internal/keeper/tests/recovery`. `TestAnAcknowledgedFileIsNotPurgedOnceTheKeepersHaveForgottenThatItsHostsAreAway` there has the histories that a fix must not get wrong.

## Attacked
The runbook's steps were followed by a model that did not write them, on real processes. The host also had one of the last k slots of an acknowledged file, whose other hosts were off. `host leave` named both shelves, and the steps said to move all that it names.
That ended the second file's warning too, `get` called it `not_found`, and the host was told that its folder could be deleted. When another of its hosts came back, the file could not be read until the shelf was moved back.
The runbook now says to move only the shelves of the file that the operators were asked about, and out of the host's folder. With only that shelf moved, the other file kept its warning, and was read once its host was back.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds only for `purge`. To hand the lone slot over would mend `host leave` and the revocation, so the bug stays open.

In world A a store failed, and left one slot. In world B it was acknowledged, and its other hosts are off, and are named in no tally that a running host has. The catalog is then lost.
The slot was written and proved before the two worlds parted, at the commit, and a host is told nothing of a commit. So every running disk is the same in both, and a rule that frees the slot in A frees a slot of an acknowledged file in B ([B12](b12-purge-of-an-acknowledged-file.md)).
The worlds would differ only if shelves kept a receipt of each commit. That is a new format and a further round of calls in every store, and would not help the shelves that exist.

## Known issue
If an interrupted `put` has left a slot on a host, and the catalog is lost or restored before a `purge`, or while the slot is still in the trash, that slot can no longer be purged: it looks like the last slot of an acknowledged file. `status` warns of it,
its host cannot finish `host leave`, and a removed keeper's key may not be revocable. Store the file again. If nobody has it, the host's owner can move that shelf's file out of the folder, as the runbook says.
