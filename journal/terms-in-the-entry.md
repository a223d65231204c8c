# A term is part of the entry

## The problem
Nothing could ever go. In a trial the second day's snapshot filled the network, and that night's block file was refused.
Five publishers of 1 TB a day would fill the target within a year. But any way of deleting is a way of losing history, so the rule came first:
**no bug, stolen key, wrong clock or lost catalog may end a permanent file.** This entry has the format, the host and the client. The keepers decide only *when* a group ends.

## Where the term lies
| option | why not |
|---|---|
| In a name, as a rule for its paths | A thief with the operator's key signs a version that has one, and the honest nightly `put --remove` obeys it |
| In a group's label or list | A keeper writes those, so its key could end anything |
| A date in the entry | Each store has another root, so nothing is ever a duplicate, and a host with a wrong clock deletes |
| A second network for snapshots | Its versions and nodes would end too, which breaks names and S3 |
| **A duration in the entry** | Chosen. The root commits to it, and the writer computes the root |

It takes the 13 bits above the symbol, so an entry is still 81 bytes and every stored one keeps its bytes. They hold a count and a unit, and not just days, so that a test network can have a term of 90 s.

## The host
A drop may say that its group has ended. The host then asks no successor for a slot whose header has a term. It reads no clock.
- Only the header counts, because only that has the host's own tag. The log and the list repeat a keeper's word. So a temporary slot that has lost its header keeps its shelf until a purge.
- A twin, which is the same bytes under another term, has the same cells. For a file of 1,000 bytes its proof passed a handover for the permanent slot, so a successor now compares entries.
- An expired shelf stays in the trash for a day, or a seventh of its term. A fixed day is 48 deadlines, which on a test network would be many terms.

With the check of the term taken out, seven of the host's tests fail. With the comparison of entries taken out, one does.

**A wrong guess:** that a shelf stays whatever has rotted. With the header, the log and the list all spoiled, nothing names the slot, and any drop takes it, as before ([B1672](bugs/b1672-a-slot-with-no-header-is-not-kept.md)).
To refuse every expiry of a shelf with unnamed bytes would keep each one that has had a power cut during an upload. Such a shelf goes, but gets the usual week in the trash and counts for the alarm.

## The client
A listed root is only a hint: a verifier that fails under it goes on to any other copy. In a prototype `verify` therefore passed with every permanent slot spoiled,
and `put --name --remove` over a temporary object stored nothing and deleted the file. So each check now goes by the copy's own term, and counts a temporary one only if its caller names that term.

| question | answer | the other option |
|---|---|---|
| `stat` of a bare ID with only temporary copies | Reports on those, with `term` and `ends` | To refuse, as `verify` does. Then nothing would say when a file ends |
| `put --name --keep` of a path that is there for good, unchanged | It stays for good | One stray flag would make a name's history temporary |
| The same, of a temporary path | Is always offered again | "Unchanged" would leave it with less than a term |
| The exit when one file has expired and another is unavailable | 4 | Exit 3 ranks first, so every name with an old snapshot would hide its losses |
| A list of parts that has outlasted its parts | `expired` if the caller has a term, and else `unavailable` | `not_found`. But anyone can store such a list under any file's ID |
| Half of a term has passed | By the steady clock | The date too, for a machine that sleeps. A date that jumps would then fail stores |

A plain list has no room for a term, so its lines end as `not_found`.

## A publisher on real processes
`dev` ran 12 hosts and 3 keepers on three cores, with 2 of 6, a deadline of 20 s, parts of 4 MiB and a term of 70 s. The hosts had room for 387 MB of files: two terms of snapshots, and the archive.
Every 10 s a publisher stored a new snapshot of 24 MB, by `put --name --keep` and aws-cli in turn, with no retries in aws-cli, and then a permanent block of 1 MiB. One snapshot was also stored for good. It was run once.

| | |
|---|---|
| Stores refused, of 71 in five terms | 0 |
| Shelves and trash, from the tenth snapshot on | 1,005 to 1,190 MB. The peaks rose by 4 MB for each block, which is its size on the disks |
| Snapshots at the end | The last nine, and the one with a permanent twin, came back. The other 25 were `expired`, and 410 to aws-cli |
| Permanent files at the end | All 36 came back, and were verified |
| The least room left | 84 MB. Temporary stores stop at 77 |
| With no `--keep`, and room for 345 MB | The 14th snapshot was refused |

So a term's files take about 1.4 terms of room, and two terms are only just enough beside an archive.

## Promises that were reworded
For a temporary file, P3, P4, P11, P12, P35, P38, P81, P90, P109, P136, P141, P172, P173 and P239 now hold until its term ends. For a file that is stored with no term, nothing below changes.

| | was | is |
|---|---|---|
| P16 | …never acknowledged this ID. | …never acknowledged this ID for good, and that no term of it is running. |
| P26 | …lies in one place. | …lies in one place. **Scope:** for each term. A temporary copy is shared only while it has a whole term left. |
| P30 | …challenged a successor. | …challenged a successor. **Scope:** a slot whose own entry has a term needs none, once a keeper says that its group has ended. |
| P31 | …brings it back. | …brings it back. **Scope:** one that has expired, and had only temporary slots, stays a day, or a seventh of its term if that is less. |
| P36 | …and only grow. | …and only grow until their group's term ends. |
| P88 | …from where it stopped. | …from where it stopped. **Scope:** a temporary store sends again the parts that have no whole term left. |
| P89 | …with no keeper. **Scope:** if | …with no keeper. **Scope:** its temporary files end, and keep their rows. If |
| P110 | …and costs no quota. | …and costs no quota. **Scope:** as for P26. |
| P161 | …`not_found` 404, | …`not_found` 404, or 410 with the cause `expired`, |
| P175 | …and makes no version. | …and makes no version. **Scope:** only paths that are there for good. |
| P215 | …never says `NotFound`. | …never says `NotFound`. **Scope:** temporary content needs `Change.Temporary`, and ends in `ErrExpired`, which is a `NotFound`. |
| P252 | …can destroy a file. | …can destroy a permanent file. |
