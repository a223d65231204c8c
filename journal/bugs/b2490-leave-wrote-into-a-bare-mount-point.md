# B2490: `host leave` wrote into a mount point that lacked its disk, and said that the host was leaving

Status: fixed.

## How it showed
One model left it as a lead, and another ran it on real processes. One of seven hosts had a disk of its own, which was unmounted.
`host leave --no-wait` put the file `leaving` in the bare mount point (P102), and exited 0. The disk hides that file, so the host would not have left. `--cancel` also exited 0, and said that the host was staying, without having reached it.

## Cause
The command checked that the count's folder held settings, but not that each host's did.

## Fix
A folder that has neither a host's settings nor its key is left alone. The command names it, goes on with the other hosts, and exits 1.
It does not go by the records of mounts, since those may be another user's.

## Test
`TestLeavingAndStayingFailForAHostWhoseDiskIsAway` in `cli`.
