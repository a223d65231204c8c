# A newcomer's week

A model played a chain's engineer who has only the Debian package of 0.2.0 and the guides. It read no source until the week was over. No file was lost, and every restored byte was right.

## What was run
All ran on one core, on loopback. There was no systemd, so the units' commands were run by hand as the user `holdfast`, without their sandboxes. `systemd-analyze verify` passed all five units.
- The README's first block, from a fresh clone and with the package's program.
- A network from `init`: 2 of 6, a deadline of a minute, one keeper, seven invited hosts, two guests, and an operator with 2 GB.
- Seven nights in 90 seconds. Each stored a growing folder of blocks, mirrored a database folder with deletions, and stored a tar with a term of three minutes. The fifth went through `aws s3`.
- A host was killed before the third night, and another began to leave before the sixth.

The database was restored for all seven nights, and the blocks for five, by version number. All seven tars were read back. The first was still read 9 seconds after its end, and had expired at 33: exit 3, and 410 from S3.
The dashboard agreed with `status`. `NAME@DATE` was tried only for that day and the day before, since the week had one date.

## What misled
| what | outcome |
|---|---|
| With one host dead, the night's `put` and mirror exited 5 for unchanged files. The guide said that a mirror which cannot store a file changes nothing, but this one made its version, and a right one | The guide now says so. The exit is [B1522](bugs/b1522-unchanged-files-were-charged-again.md)'s cost, and a nightly script must expect it |
| A leave asked for more hosts, and only an invited one helped | [B4040](bugs/b4040-a-leave-waits-for-an-invited-host-unsaid.md) |
| `usage` showed 1.9 GB left, and a snapshot of 45 MB was refused | [B4041](bugs/b4041-usage-omits-the-allowance.md) |
| The packaged guides link to files that the package lacks | [B4042](bugs/b4042-the-package-lacks-files-that-its-guides-name.md) |
| `verify --name` of the snapshots exits 3 from the first expiry on | The guide now says so |
| The guide rehearsed with seven hosts, at which `status` asks for nine | It now says nine |

These were left as they are:
- `status` still asked for `end-wait` just after that had succeeded. It had stopped a few seconds later.
- `usage` and `host status` count in GB, and `status` and the dashboard mostly in GiB.
- `usage` tells only what is left of the quota. The network would have taken 412 MiB, which is `Would take` in `status`.
- One `aws s3 sync` made 61 versions of the blocks, and one made 5 of the database. Only the last is that night's folder.
