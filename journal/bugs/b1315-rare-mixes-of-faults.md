# B1315: under rare mixes of faults, a repair or a warning is late, a store waits, or an honest host loses a seat

Status: fixed.

This entry listed the failures among [the release's 3,000 seeds](../what-the-simulator-found.md#the-releases-seeds). Each cause now has its own entry, which says whether it is fixed. The seeds replay at 2e387c5, and none lost a file.

| seed | entry |
|---|---|
| 51637, 51927 | [B1162](b1162-two-failing-seats-stopped-their-groups-repair.md) |
| 50678 | [B1164](b1164-one-refuser-stopped-stores-in-a-small-closed-network.md) |
| 51441 | [B1560](b1560-a-shelf-being-built-was-no-source.md) |
| 52595 | [B1561](b1561-restarts-hide-the-age-of-an-outage.md) |
| 52554 | [B1562](b1562-a-ban-gave-refused-losses-a-new-date.md) |
| 51539 | [B1563](b1563-a-stolen-keys-mark-expired-true-permits.md) |
| 50269 | [B1564](b1564-exchanged-seats-after-a-restore.md) |
