# A change of members

## Problem
Members found a cluster on the best log of a majority. That has every committed write only if the majority overlaps each one that could have committed. After a change of members it need not:
[B1410](bugs/b1410-fewer-members-lost-the-catalog.md) and [B1809](bugs/b1809-new-members-began-an-empty-catalog.md).

## Decision
The first founding after a change also needs a majority of the old members, idle and under the new settings (`quorum/former.go`).
- `keeper.toml` lists each earlier list of members, with the number of the set that ended it. A founder puts the latest such number in the high bits of raft's term.
  A founder waits for every list that no idle disk has come through, so several changes in a row are covered, and a finished change costs nothing.
- An old member that is now a plain keeper offers its disk, and a member copies it if it is the best. The plain keeper erases it once the members have a quorum, or it could pass for the catalog after a later loss.
- A removed keeper is neither asked nor awaited, since its key may be stolen. So `keeper remove` ends the wait for one that is dead, and `--restored` ends it for all.
- For the same reason the keepers that stay must have the writes of one that is removed. A keeper that hears of new members stops writing at once, and goes on voting for two seconds.
  `keeper remove` refuses a running keeper that is needed for a majority of the old members, while the new ones have no quorum.

## Options that were not built
| option | why not |
|---|---|
| Stop writing as soon as the set is adopted | It narrows the race, but does nothing for a member that is down or behind |
| Have the command check that the remaining members are up to date | They can fall behind after the check, and `--offline` cannot ask |
| Read the old members from etcd's database | A new member has no database, and one that returns has a database that names the present members |
| etcd's own changes of membership | Each cluster here has fixed voters, which is what lets a member with an old disk start safely |

## What is left
An admin who stops most of the old members, and removes them before the four steps, goes on from the log of those that are left. If that is behind, the catalog has been lost.
