# B610: unread trash of a group that the catalog had lost did not withhold `not_found`

Status: fixed.

## How it showed
Found by a model that tested the fix to [B470](b470-trash-that-was-unreadable-at-first.md), on real processes. The catalog was restored from a backup that was older than a file's group, and the admin ran `end-wait`.
Then k hosts came back without permission to open their trash, which had the file's last slots. The file stayed `not_found`, and `status` gave no warning (P11, P16). With a backup that knew the group, it was `unavailable`.

## Cause
Trash of an unknown group that cannot be described fails the host's inventory. Only an inventory that did not fail saved its unread trash.

## Fix
Any shelf in the trash that cannot be examined is noted, and an inventory that fails saves those too (`findSpares` and `takeInventory` in `keeper/recovery`). It only adds to the record. The inventory still fails, so the host is still not heard.

## Cost
A passing error also puts a shelf on that record, until the host's next inventory that succeeds. If k hosts go for good in between, the admin must run `end-wait` once more.

## Tests
`TestUnreadTrashOfAnUnknownGroupWithholdsNotFound` in `keeper/tests/trash` fails without the fix. In the model's case the file is now `unavailable`, with the warning, and is read once the hosts can open their trash.

## Attacked
By a model that wrote none of it, on real processes. The file stayed `unavailable`, with the warning, after a catalog that was lost altogether. It also did when the hosts then went and the keeper was restarted.
With read errors in place of missing permissions it was `not_found` ([B671](b671-read-errors-made-trash-count-as-lost.md)).
It was also `not_found`, with no warning, when the shelves that the hosts could not open were not in the trash. A host left those out of its inventory ([B711](b711-unreadable-shelves-left-out-of-an-inventory.md)). The file was read once they could be opened.
