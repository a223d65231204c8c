# An audit of the record of ba470c3f

A model that wrote none of that release compared its documents, its bugs' entries and its judges with what had been run. This page has what was corrected outside S3 and the guard against secrets.

| what it found | what was done |
|---|---|
| B732 was filed as a limit, though its entry names a fix | [Reopened](bugs/b732-one-host-withholds-not-found.md) |
| The last check broke P13, P17 and P26, and no entry said so, against P307 | [B2680](bugs/b2680-a-proof-was-late-while-keepers-were-cut-off.md), [B2681](bugs/b2681-sure-but-not-yet-not-found.md) and [B2682](bugs/b2682-a-second-copy-after-an-old-catalog.md). Only B2681 could be made to show again |
| 550f0f98 made a fault test lighter after it had failed | Reverted. The four cases pass together on two cores, three times with the race detector and three without. With it their quorums take five seconds longer to form, while 96 clients shake hands |
| Testing gave the drill's seeds of 779d6422, and left out the worse ones of ba470c3f | It gives those of ba470c3f |
| P307 cited a page that had been deleted | It cites the README |
| P74 says that no clock need be right, and four open bugs said otherwise | The promise stands, and a bug that breaks it stays a bug |

## Promises whose words changed
| | before | now | why |
|---|---|---|---|
| P28's scope | after a lost catalog, stores wait while hosts with over half of the seats are away | stores wait while over half of the witnesses are away and, after a lost catalog, while hosts with over half of the seats are | [B1582](bugs/b1582-stores-wait-once-most-witnesses-are-gone.md) is a limit with a checked argument, which the scope did not cover. No behaviour changed |
| P83, in the numbered list | race to create one path | race for one path | Guarantees already had these stronger words |
