# Clients keep the catalog's mark

## Problem
If the keepers and their [witnesses](witnesses-of-each-write.md) all go back to backups, no node can tell ([B55](bugs/b55-the-admins-word.md)). Nor can replaced keepers that still run with their witnesses ([B21](bugs/b21-second-catalog.md)).
Both were filed as limits. A model that reviewed the limits saw that the client which stored the file is a running machine that can tell. It was told `not_found`, and given old versions of its names.

## Design
A keeper gives a client a mark with each commit, each duplicate that it acknowledges, each head, and each look-up or `stat` that finds a listed file. The client shows its marks with every call to a keeper.
A keeper that has caught up, and lacks one of them, gives that client no `not_found`, no end of a term, no head and no list of names, and takes no version from it. `status` tells that client why. Plain stores and reads of known files go on.

| question | answer | why |
|---|---|---|
| Who compares? | The keeper | That takes the ends of up to 4,096 generations. A keeper that lies could deny the file anyway |
| How does it travel? | In an optional header | The requests of `stat` and of the list of names are a bare ID, and can take no field. The protocol stays at 4 |
| Which mark? | For a commit, one that the witnesses have saved. For a head, that of its own write | The keeper's latest may be of a write that a change of members drops unnoticed, and would then block the client in a sound network |
| And for a reader? | That of the last write that gave any group a file, or of the file's own group's record if that is earlier. Only a keeper whose catalog is believed gives it | To have the witnesses save the latest mark would cost each read a sync. Commits reach them anyway. A mark of the latest write blocked a reader after a rollback that had lost only a repair |
| Where is it kept? | Beside the config, or else in the user's state folder | Services and containers often have a read-only config |
| One mark, or several? | Up to eight. A new one replaces only those that its catalog has | With one, the first store on the old catalog would have the lost files denied again |
| What ends a mark that the catalog lacks? | A loss that is counted after it, as by `--restored` | The catalog then denies no file, and each name needs `name resume`. This frees every reader, and not only the one that resumes |
| Which loss is after it? | One that differs from the mark's, and is later in the order of marks or else by date | A backup may have an earlier loss of its own. The order alone fails for a catalog that was restored, and counts from a lower number |
| And a false mark? | It is void once its keeper's key is revoked. The client notes who gave it | Removal is not enough, or a change of members would void true marks |
| Does a mark make the catalog count a loss? | No | Any stranger could then end `not_found` for everybody. As it is, a mark needs no signature |

## Cost
No round trip, and no sync. A call to a keeper is about 100 bytes longer with one mark, by the sizes of the fields. The file is written before the call returns, which takes about 35 µs. Calls that overlap share a write.

## What is left
- A reader that knows nothing, which includes a client that can write no file and has restarted. So may be one that lost power just after its store.
- A client that has read a file only while no keeper was sure keeps no mark. One that has read a head keeps the revision after the one that the write was planned from, so a backup from within that one commit passes.
- A reader's mark can be of another's commit that the witnesses never got. If a change of members then drops that commit unnoticed, the reader's names stop as after a rollback.
- A stolen keeper's key can stop a client's names until it is revoked, or the `.marks` file is deleted. It can also make a client forget its marks.
- Revoking an honest keeper voids its marks, until each client's next store or head.
- After two losses, the keepers' dates can decide. If the later one was dated earlier, and has a lower number, clients stay `unavailable` until a host shows their generation, or their `.marks` files are deleted.
