# B277: after the catalog had gone back, keepers that restarted in turn never ended its scan

Status: fixed.

## How it showed
Found by the simulator: seed 73006 at the commit that fixed B276, traced by a developer who wrote none of the code at fault. A host showed a mark that the catalog did not know, so a recovery scan began.
Three keepers restarted in turn, each every three minutes. No seat changed hands for 94 minutes, until the restarts ended, and two slots of a file were not rebuilt for over an hour (P4, P37). `status` warned.

## Cause
Each keeper timed the scan from its own start, and such a scan lasts a grace at least. B185 made scans share their four graces, but only from one generation to the next.
Here the quorum lasted, so no new generation began.

## Fix
A keeper that starts in a generation that went back counts the time that has passed since then as used (`Scan.limit` in `keeper/view/phase.go`). As after B185, the hosts still get a fifth of a grace.

## Cost
A keeper that starts over twenty minutes after the catalog went back, or whose clock is that far ahead, scans for one minute and not for five. A higher assignment that it hears of later
does not displace a sound holder. Keepers that never run for a minute still end no scan.

## Tests
`TestKeepersThatRestartInTurnShareTheTimeOfAScan` in `keeper/view`. With the fix, the seed's seats move twenty minutes after the scan began, and it passes.

## Attacked
By a model that wrote none of it, on real processes. Three keepers went back to a backup and then restarted in turn, each every 7½ s, at a deadline of 60 s, and one of seven hosts was dead. All 14 files were whole after 46 s.
In a second run three more hosts were paused until after the scan, and all were whole 10 s after they resumed. No file was denied, and each read back right. Not tried: a wrong clock.

A second model found that the fix covered only a catalog that had gone back: [B450](b450-hosts-that-show-no-shelves-hold-up-each-restarted-keeper.md). With that fixed, three keepers lost their disks, or went back to a backup
from before the first file, and then restarted in turn, each every 12 s. Five of nine hosts, or all nine, were paused until after the scan. None of the 20 files was ever denied, and each read back right and ended whole.
(One run ended while a host was still paused, and was made again.) The case with lost disks passed with the build of `check/wrong-clocks` too. `end-wait` was not tried during such a scan.
