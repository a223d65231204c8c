# B10: good slots in the trash, or on a shelf with no seat, were neither read nor rebuilt from

Status: fixed.

## How it showed
Two hosts came back from an outage and handed their shelves over. Their successors and one more host then died. Three sound slots of a 2-of-4 file were on
running hosts, but `get` failed until the admin ran `untrash`, and a week later the trash would have gone. In the simulator, reads failed for minutes while the
k-th slot was on an old shelf that awaited its handover, or a new one that awaited the end of the grace.

Twice, k good slots were split between two copies of one file, and every read failed (also known as B94).

## Cause
Keepers named only the seats' holders as sources, hosts did not serve their trash, and the trash expired by age alone. A reader tried each copy apart.

## Fix
- An inventory lists the trash too, and the catalog records each host's *spares*: its strays and trashed shelves that have shown a keeper's label. A group that the
  catalog has lost is recovered from the trash as well; its shelves are brought back first if they have no packing list. A move records the old shelf at once.
- A fresh look-up names the spares, and the rebuilds under way. A rebuild order names the spares if the group is endangered or has holes. The planner counts them as in reach.
- A host serves reads from its trash. Once in a grace it asks every keeper which of those shelves are needed. It removes one, for age, room or a lowered limit, only if
  two keepers have answered (one, if it knows of no other) and none needs it. It asks again before a write takes a shelf's room. A rebuild that is given to that host takes the shelf out of the trash, as before.
- `host leave` does not call a disk safe to erase while the successor of a shelf in its trash is away or in doubt.
- A reader that has failed at each copy of a root tries them together. A rebuild order names the other copies of the files that its group has lost.
- A look-up shares a fixed number of sources among its locations, so it cannot outgrow its limit (part of B25). A reader in trouble asks about one file, and is told of 640 or more.

## Cost
One more key in the catalog for each host that has spares, with 22 bytes a shelf, and one more `Describe` for each. One call to every keeper in a grace from each host that has trash.
A host whose trash is needed has that much less room, and can stay over a lowered limit; `host status` says so. A lost copy of a file that was stored again is now rebuilt, and takes its space again.
`purge` does not release a needed shelf, since it takes no slot of a listed file. So the trash of a group that is lost for good stays, until its volunteer deletes the `.trash` file.
A write that needs the trash's room waits up to 7.5 seconds for the keepers to be asked again, unless that was done within 15. Only a few pages of a log or a seal, and the copy of a shelf
whose sync has failed, can still take that room on an answer that is a grace old, since they are written under the shelf's lock.
While only one of several keepers answers, no trash goes. Trash that may be a last copy keeps its room even from a rebuild ([B105](b105-trash-holds-up-a-rebuild.md)).
There are two new calls, and new fields in inventories and rebuild orders.

## Tests
In `internal/keeper/tests/trash`: `TestSlotsInTheTrashAreRead`, `TestAFileIsRebuiltFromTheTrash`, `TestAShelfThatHasLostItsSeatIsRead`, `TestTheTrashOutlastsAShortGroup`,
`TestARebuildUnderWayIsRead`, `TestABannedHostsLeftoverShelfIsRead`,
`TestAnOpenGroupIsRecoveredFromTheTrash`, `TestAHostIsToldWhenTheSwarmCountsOnItsTrash`, `TestTheTrashIsKeptUntilAKeeperSaysThatItMayGo`, `TestKSlotsThatAreSplitBetweenTwoCopiesGiveTheFileBack` and `TestTwoCopiesOfOneRootAreRebuiltFromEachOther`.
Also `TestTheKeepersAreAskedAgainBeforeTheTrashGivesUpRoom` in `host`, `TestAnAnswerFitsItsLimitHoweverManySourcesAGroupHas` in `lookup`, `TestAShelfThatHasJustLostItsSeatStaysASource` in `repair`, and `TestAShelfThatIsNeededKeepsItsRoomInTheTrash` in `shelf`.

## Attacked
A second model had former holders trickle, garble and delay as spares, which held up no read or rebuild. One keeper's word could still empty a needed trash ([B48](b48-stolen-key.md), mended),
and the trash of a short group could keep a rebuild out ([B105](b105-trash-holds-up-a-rebuild.md), mended).
