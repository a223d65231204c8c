# B383: after one `untrash` from a clock that was ahead, and a lost catalog, hosts ignored the next

Status: fixed.

## How it showed
Found by reading by a model that tested the admin's tools, and run by another. On real processes, `untrash` was run once with the date a year ahead, and the catalog was then lost. With the right date, `untrash` exited 0 and
no shelf came back, in two runs of two. With the right date both times, they came back. That breaks P31, P71 and P74.

## Cause
A host obeys only an order with a higher number than its last. The number came from the clock and the catalog's last order.

## Fix
The network's folder keeps the last number too, in `last-untrash` (`admin/untrash.go`). It is a file of its own, since the earlier version refuses a `network.toml` with a setting that it does not know.

## Cost
One more file. It does not help if the folder was read-only, is an older copy, or gave the order with the earlier version: run `untrash` once more before the catalog is lost, or write a higher number in that file.

## Tests
`TestOrdersToUntrashRiseThoughTheClockGoesBackAndTheCatalogIsLost` in `admin`.

## Attacked
Its author reran the case.
A model that wrote none of it then ran, once on real processes: a number a year ahead written in the file, then random bytes in the file, then a lost catalog and four orders at once. The shelf came back each time. No clock was changed.
A file that cannot be parsed is replaced without a word.
