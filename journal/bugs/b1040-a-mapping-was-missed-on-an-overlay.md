# B1040: on an overlay, `put --remove` could miss a program that writes through a mapping

Status: fixed.

## How it showed
`TestAMappingIsFoundWhateverItsNameAndProtection` failed twice in ten runs in one process.

## Cause
Whether a mapping can write was read from the mode of its link in `/proc/PID/map_files`. The kernel caches that link by its addresses, and keeps the old mode when another mapping takes them.
So a writer was missed if a read-only mapping had been at the same address, and had been looked at. Its later writes would have gone with the file.

## Fix
The flags now come from `smaps`. The test reuses an address, and fails without this.
