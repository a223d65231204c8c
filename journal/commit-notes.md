# Names: how hosts can say that a version was committed

## The problem
Hosts have a version before its commit, and keep it if there is none. With no keeper, the highest version on the hosts could therefore be one whose
number a later write would take ([B946](bugs/b946-a-version-read-with-no-keeper-can-change.md)). `NAME@N` must never change, and must need no keeper, also years after its writer has gone.

## Options
Only the last was built.

| | why not |
|---|---|
| give the highest version only as `NAME@N.ROOT` | the number that `put` printed would need a keeper |
| reserve each number in etcd before any slot is sent | hosts need nothing new, and a number never changes. But it is a second write to etcd in every version, failed writes leave gaps, and with no keeper `ls` would list a write that the name never had |
| store the note as a file of its own | repair would come free. But it is a second store, which alone uses up "twice a plain store", and doubles a small version's disk |
| a page for it in the slot's span | a lone small version would take 8 KiB of each shelf, and not 4 |
| a keeper signs it | it would lapse when that keeper is removed, and a stolen keeper's key could choose among rivals |
| **the writer signs it, and hosts keep it in a file beside the shelf** | |

## How it works
- The writer sends the note once the second keeper has confirmed the commit, which adds a round trip and a sync. Sending it meanwhile was tried first, and was [wrong](bugs/b1050-a-commit-note-on-one-keepers-word.md). Nor can it ride on the client's challenge, which runs during the commit.
- More than n−k hosts must save it before the acknowledgement. Any k that can serve the version then include one that has it. A reader needs just one, as it checks the signature.
- A host that has rebuilt a shelf with versions asks one source for their notes, and then all the others for any that are missing. It does so after the rebuild has ended:
  a loser has no note, so each rebuild of its group would otherwise wait for the dead host to time out. A host that misses a note does not pass the gap on, as the next rebuild asks everyone.
- The file stays while its shelf is in use or in the trash. It is not counted against the host's space: 96 bytes for a slot of 4 KiB or more.

## What checks it
The simulator's fault `name-outage` kills every keeper in mid-write, and reads each number from the hosts. With the old rule put back, the judge failed three seeds of four. With the notes, 30 seeds with all four faults of names passed.

The judge had excused too much, and no longer accepts: a loser's value after a lost catalog; `not_found` for an acknowledged name; an outage that was over before the catalog was lost, or before the last read;
or anything forgotten by a name that was never resumed. It also holds each read to the keys of earlier ones, since a resume raises the number even when it loses keys.

## What is left
A writer that dies between the commit and the note leaves a head with no note. That write was never acknowledged. Until the next write, its number needs a keeper, and with none it is read by its root.
A second `put` of the same files would have reported that number, so it looks for the note, and makes another version if there is none.
