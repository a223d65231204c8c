# How a term ends

## The problem
Nothing could ever leave the network, so one publisher of daily snapshots filled it in two days, and that night's blocks were refused.
[A term in the entry](terms-in-the-entry.md) lets a host tell which slots may go. Keepers still had to say when, get the room back, and survive a lost catalog, with no way to harm a permanent file.

## The rule
Files share a group only with others of their term. The record notes [the catalog's clock](one-clock.md) whenever its list changes or is recovered. After the term and an eighth, a settled catalog empties the record and marks it as ended.
That is all that the new service does. The shelves have no seats now, so the next inventory finds them as strays, and orders the usual drop with one more flag.

The mark hides only entries that have a term. If it is set on a permanent group, the hosts refuse the drop, and the same inventory lists the files again.
The mark names the last order to untrash, as standbys do. So the next order voids every mark with no write, and a thief cannot foresee the name.

## Room
In terms, a file takes its room for this long. The last two lines shrink with the term only down to a period, and a day.

| step | terms |
|---|---|
| Its group is open, for up to | 0.06 |
| The term | 1 |
| Duplicates, and then stores that are still being acknowledged | 0.13 |
| Until the next inventory | a period |
| In the trash | 0.14 |

That is 1.33 terms, and temporary files stop at four fifths. So a network needs 1.7 terms of room, and the simulator's publisher has two.
In two seeds it stored 120 snapshots in five terms of four hours, beside the permanent load, and none was refused.

## Options that lost
| option | why not |
|---|---|
| The keeper that ends a group orders its drops | A second path to the same orders, which the inventories must have anyway for hosts that are away. It would gain half a period: ten minutes of a week |
| Keep the record of every ended group | 5 TB a day adds 1.1 million records a year, as many as the whole target has |
| Delete the record, and recover the group if a host comes back | Each such host would bring back groups that look lost for a term. But a record is written before any label. So a settled catalog that has lost nothing since the label must have deleted it, and writes an ended one |
| Share a duplicate by the catalog's clock alone | A restored catalog's clock is behind. It would share an old copy, and the catalog that it had replaced could come back and end that at once. The date in the group's ID must agree too |
| Check the share again at the commit | The client has its slots proved meanwhile, so hosts keep them and they are listed anyway. A ticket near the share is [provisional](a-ticket-reserves-nothing.md) instead |
| An account for each operator and day | A million keys a year. One account, and one record of what it had used when the day began, need none of that |
| Bring that account back from the witnesses | All its earlier days would count as today. A lost catalog gives a fresh allowance instead |
| Free an index's rows in place | Its checksums and runs rest on rows that never move. It is copied once half of its rows are dead, so each row is copied about once |

## What the tests found
- A build whose hosts waive every slot broke `kept` in three of three seeds with `thief-expires`. One whose keepers end a group at five eighths of its term broke `readable`, `remembered` and `kept` in three of three.
- Large files were put in permanent groups, and their commits refused: a helper that rebuilt a store's constraints dropped the term. The catalog's own check at the commit caught it.
- A backup can bring back a group whose shelves are all gone. If the index is not as old, nobody has its list, so no keeper could challenge its hosts or become sure.
  Such a group first ended at once, if its date was past and over n−k of its holders lacked the shelf. That was the one end that a date decided, and it could destroy a file whose hosts were away. Its holders now only lose their seats ([B5024](bugs/b5024-a-date-ended-a-file-whose-hosts-were-away.md)).
- A standby is in the trash by a handover, so it stays there for the usual week, or a day if its room is needed. Its inventories keep the ended record until then. That costs one key.

## What is left
- The share was first of all hosts together, and so could lie on too few of them. It now holds on each host too ([B3660](bugs/b3660-temporary-files-fill-the-hosts-that-a-store-needs.md)).
- Nothing ends while the catalog waits for hosts or for `end-wait`. Temporary stores then stop at their share.
- k hosts of a group can add a file to its list. A permanent one keeps the group for good, and a temporary one begins its term again.
- A recovery begins every term again, so a network needs up to one more term of room after a lost catalog.
- A crash in the last step of a compaction leaves an empty index, which is fetched again.
