# Attacks by hosts and operators on the rules for lists, bans and recovery

- **Problem.** The rules for lists, bans, write-offs, draws and `put --remove` had been tested only by their authors.
- **Options.** Run the old reproductions again; or also read each rule for a place where a stranger's word still decides, and attack it there.
- **Choice.** Both, as hosts with free keys, as an operator and as a careless user. Each attack that worked became a failing test, and then
  a rule.
- **Figure.** None of the old attacks works now. Twelve new attacks worked and are fixed; in one, a single host made keepers answer
  `not_found` for an acknowledged file.

## Attacks that worked
The first ten ran on seven hosts at 2 of 4, in fake time, and are among the keeper's tests. *The wait* is the time after a lost catalog in
which keepers hear from the hosts before they may answer `not_found`. The first four fixes belong to a count of seats that
[a signed list of hosts has since replaced](waiting-for-hosts-by-seats.md).

| attack | outcome | fix |
|---|---|---|
| after a lost catalog, one host shows the labels of abandoned stores, each with an invented file | `not_found` for an acknowledged file | a shelf counts as heard only if it proves a listed file |
| hosts that are given seats during the wait claim to have had those seats before the loss | the wait ended with half of the seats unheard | the keeper reads the signed label, and does not take the claim |
| two hosts have shelves of one seat, which needs no lie | the same | a shelf with no seat counts only if the holder's is from after the loss |
| the first k hosts in reach have an old mark, of few seats | the wait ended, and a newer mark did not begin it again | a mark with a tenth more seats begins the wait again |
| k hosts keep a file that they have seen and nobody has stored, so that it joins their group's list | its operator was told "already stored", on hosts that the attacker chose | the file is marked *partial*, and is never taken as the stored copy of a later offer |
| they add junk, and serve it to keepers and readers but not to rebuilders | an honest host lost its seat | no seat moves, and no host is backed off, for a partial file's holes |
| they list junk at the offset of an abandoned slot on an honest host | the same | the same. Storing the file again retires the copy |
| one host names an unlisted place k times | it added locations to a listed file, which should take k hosts | a host counts once |
| k hosts name an empty file with another's ID and root | `stat` called the true root false, without reading it | `stat` tells copies apart by their whole entry |
| a lost catalog that is still waiting knows only a false root of an ID | `stat` said `whole` | while the catalog may be incomplete, `stat` reads the file even if the ID has only one root |
| `put --remove .` in the folder that has the config | it stored the operator's key and deleted it, with exit 0 | the config is passed over |
| `verify` of a JSON list that records a failed store | a notice, and exit 0 | that path fails |

The three attacks on packing lists matter because k labels are cheap: a host gets a signed label with every order to rebuild, finished or
not, and labels never expire. So colluding hosts could force a group's honest seats to be reassigned until they held them, or pull any file
that they saw first into the one group where they had most seats. We ran each step, and not the whole takeover.

## Attacks that failed
| attack | outcome |
|---|---|
| 193 complaints of the holders of 24 miscoded files, of six sizes, before and after a rebuild | no offence recorded, no seat moved |
| 1,248 challenges and reads by an operator at false offsets, some into its own unfinished upload | the same |
| 20 of 80 hosts choose their region labels, against five layouts of honest ones; 2,000 draws each | 5.98 to 6.02 of 24 seats, where 6 is fair |
| `unban` and `end-wait` with a host's, an operator's or a new key | denied |
| 330 lists, plain and JSON, cut at every third byte, with and without a second run appended | no wrong name or bytes; with the second run, none missing at exit 0 |
| 13 awkward names (line breaks, backslashes, no UTF-8, a name like a list's line), removed and restored in both forms | all came back |
| `--remove` with no list, a list on a device or a full disk, a list or a hard link to it inside the folder | nothing was removed without its line, and the list stayed |
| `--remove` of a file that is open for writing, or only mapped | left alone |
| `--remove ../f`, or of one name in two runs to one list | removed. The restore fails, and names the line to change or the ID to fetch |

The earlier reproductions, on real processes, one run each, before the fixes above:

| reproduction | outcome |
|---|---|
| 49 keys frame 48 honest hosts, with 5,274 complaints | no ban; 240 of 240 files read |
| 102 keys claim to build one group's shelves, while 17 of its hosts leave | no slot stayed lost; 240 of 240 read. The keys were newcomers, and showed no order |
| 24 diskless keys report every slot miscoded, while 8 hosts leave | they got 0 of 816 seats; no lost slot |
| a host blocks the moves of its seats by joining again and again | its 13 seats had moved after 10 s |
| 36 keys ignore their keeper, while 3 hosts die (after the fixes) | the dead hosts had no seats after 15 s |
| a lost catalog, with 24 of 48 hosts away | 7 `unavailable` and none `not_found`; then 240 of 240 read. The same after the fixes |
| an operator draws again for its own hosts | 5,000 offers did not get them |
| 4,000 tiny miscoded files share a group, and 17 hosts leave | 10 of 10 honest files read; 96,000 slots written off, with a warning. Its quota had to be raised, as padding now counts |
| 1,038 empty files after gaps | an honest store went through |
| offers of 20 others' files, never sent | 20 of 20 stored |
| a false copy of a lost file | `stat` said `lost`; `verify` passed 0 of 20 |

## Options
To count the seats that have been heard from, counting only shelves that have their seat is simplest, but then no wait ends once the missing
hosts' seats have been rebuilt. A proof alone is not enough either, since a slot can be worked out from the group. With both rules, a seat
of a group that nobody has shown cannot be counted. It costs a description and a one-slot challenge for each shelf, during a wait. The
recovery scan does not wait for that, and a plain restart skips it. We did not measure it at scale.

For files that hosts add, one *partial* flag for the whole group would let any operator stop its copies from serving duplicate stores, by
one failed store. So the record lists their offsets.

## Wrong guesses
- **That a holder could still be replaced if a partial file had no place on its shelf.** An operator can arrange that with one abandoned upload.
- **That every file which some seat lacks could be partial.** After a lost catalog, that is any file of an open group with one late host. In
  1 of 24 simulated runs a stalling host then kept its hole in an acknowledged file for 53 minutes. What is listed during a recovery is now not
  partial, which leaves colluding hosts that window.
- **That ignoring a seat's second shelf would count each seat once.** If the older shelf was heard first, it had the seat and counted, and
  so did the one that displaced it. The test failed in 12 of 30 runs, and now passes 120 of 120. A host that loses a seat during the
  recovery scan is now counted again.

## Not attacked
The client's challenge and the pause in bans were only read, and their own tests run. What is still open is in the
[threat model](attacks-and-defences.md#what-is-not).
