# Trying to break relays, standbys and mirrors

A second model, which wrote none of this code, read it and tried it on real processes. Swarms had 7 to 14 hosts under Reed-Solomon at 2 of 5 or 6, on four busy cores. Each row is one run of at most four minutes, with faults at random.

## What broke
[B3340](bugs/b3340-a-file-from-a-closed-gap-replaced-another.md): after a gap had closed, `get --replace` put one file over another and exited 0. Fixed.

## What held
| | tried | seen |
|---|---|---|
| Relays | 75 stores under `--rate`, of which 43 were relayed. During each, hosts were killed, restarted, paused, cut off from all or from each other, or could not grow a file. Or one of three keepers was killed, paused or cut off | After each, `inspect` found n good slots on n hosts, and the file came back |
| Backups | 50 more, of which 44 were relayed. During 23, one, two or all keepers were put back from a backup | The same |
| Standbys | Two hosts at a time were away, while files and versions were added. The others' trash was rotted, cut short or deleted. Standbys took 189 of 344 moves | Once `status` had no loss, each slot that `stat` called held was good on that host's disk. No host had two of a file |
| The catalog | The same in two runs, with four rollbacks, six lost catalogs, `untrash` and full hosts | The same, and every file was read. `ls` was whole or refused |
| Sides | Two sides and three guests. Much of a side was away, and then two other hosts. Standbys took 46 of 137 moves | Whenever `status` had settled, each side had k good slots of each file |
| Mirrors | Two writers mirrored into one folder, and some runs were killed, while hosts and keepers failed | In all 49 versions the folder was a state that had existed. None was that of a mirror which had said that it changed nothing |
| `put --remove` | Beside those, with unchanged files and `--dry-run` | All 104 deleted files came back |
| Bad input | Odd folders and globs, names that are not UTF-8, a file that becomes a folder or a link, an unmounted subfolder, and odd paths for `rm` and `cat` | No path was dropped wrongly |

## What that does not show
- No link had a delay, since the kernel had no netem. So the second keeper was seldom if ever asked beside the commit. That path, and torn marks, were only read.
- After a lost or restored catalog few standbys are left: they took 5 of 190 moves in those runs.
- `NAME@DATE` ran only within one day. By reading, it refuses dates that are out of order only if they lie on both sides of the day's end.

A first run with sides seemed to fail. Its "guests" had joined by the private invitation, and so rightly took that side's seats.
