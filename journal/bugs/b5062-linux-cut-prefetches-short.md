# B5062: Linux cut each prefetch short on a disk with a low limit

Status: fixed.

## How it showed
A model that read the code asked for 64 MiB with one `FADV_WILLNEED`, and got 8 MiB, which was that device's limit. A USB 2 disk's is 128 KiB, and a host asks for 1,000 KiB at a time.
The rest would be left to small reads with no reading ahead, so such a host would help repairs more slowly than the keepers forecast (P54). That cost was not measured.

## Cause
Linux caps the advice at the larger of the device's `max_sectors_kb` and `read_ahead_kb`, and reports no error.

## Fix
After the whole piece, the host asks again for each further 128 KiB of it (`adviseInSteps` in `system/disk`). On the same disk all 64 MiB then came. To ask only in steps would make eight requests of one on every disk.

## Cost
Seven more system calls for each 1,000 KiB, which read nothing on most disks. On an emulated hard disk, such a cap [now costs no more seeks](../admitting-host-by-host.md#large-shelves-and-short-prefetches-no-change).

## Tests
`TestAPrefetchBringsAllOfItsBytesInFewRequests` in `internal/system/disk`, against a model of that limit. It has not run on a USB 2 disk.
