# B711: hosts that could not open their shelves counted as heard

Status: fixed.

## How it showed
Found by a model that tested the fix to [B610](b610-unread-trash-of-an-unknown-group.md), on real processes. The catalog was restored from a backup that lacked a file, and the admin ran `end-wait`.
Then k of the file's hosts came back without permission to open their shelves. The file stayed `not_found`, and `status` gave no warning (P11, P16).
That is more than [B55](b55-the-admins-word.md), whose wrong answer ends when a host is back.

## Cause
A host left a shelf that it could not read out of its inventory, so the keeper took it to have shown all that it had.

## Fix
If the keeper asks, the inventory names a shelf that cannot be opened, or whose head meets an error of the disk (`Store.IsUnreadable`). At a host's first inventory in a generation,
the keeper records that shelf as unread, as it does with trash ([B470](b470-trash-that-was-unreadable-at-first.md)). A head that reads well and is damaged still counts as a loss.

## Cost
The inventory and its request have a new field each. With a host or a keeper of an earlier version, such a shelf is left out as before.
Once the catalog has gone back, such a host is unheard until the shelf can be read or is deleted, and k of them make the admin run `end-wait` once more.

## Tests
`TestShelvesThatReturningHostsCannotOpenWithholdNotFound` in `keeper/tests/trash` fails without the fix.
In the model's case the file is now `unavailable`, with the warning, and is read once the shelves can be opened.

## Attacked
By a model that did not write it, on real processes. With `EIO` in the heads, or no permission, the file was `unavailable`, `host leave` did not end, and the file was read once the shelves could be.
With hosts or a keeper of the previous release it was `not_found` until then, as the cost says. See also [B781](b781-an-unreadable-log-hides-a-forgotten-file.md).
Lasting errors on one or on k hosts held up neither repairs nor stores. With k, a restart of the keeper made `not_found` and `purge` wait for the admin. Such a host could not leave until the shelf's file was deleted, which ended every wait and warning.
