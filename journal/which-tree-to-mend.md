# Which tree to mend

- **Problem.** The bugs in [bugs/](bugs) were found at f0f747d. Later work had split the keeper into services and mended more, but had failed CI once, and nobody else had tested it.
- **Options.** Build on that work; or go back to f0f747d, and carry its fixes over.
- **Choice.** Build on it. It is commit 045acc2, in one piece, since its own history was not kept. So hashes that the journal cites between f0f747d and 045acc2 name no commit.
- **Figure.** It passed 299 of 300 fresh simulator seeds, and f0f747d 293.

Both ran side by side, once each.

| | f0f747d | 045acc2 |
|---|---|---|
| simulator seeds 600001 to 600300 | 3 broke `settled`, and one each `readable`, `not-robbed` and `progress`. One crashed Go's scheduler | 600220 broke `space-back`, by [the judge's fault](bugs/b01-the-judge-blames-the-wrong-copy.md) |
| `check`, `catalog-away`, seed 101 | broke P3: a file's slots were split between two copies | kept |
| `check`, `rollback`, seed 101 | kept | kept |
| `check`, `mixed`, seed 101 | kept | broke P1: the check did not read the trash, and missed a slot that went there between two looks |

That work had also renamed fields of `--json`. `sure`, `shelves_leftover`, `shelves_leftover_stuck` and `leftover` have their old names again, as scripts read them.
These keep their new ones: `complaints_overdue` (was `charges_overdue`), and in `host status` `lies` (`strikes`), `failed_reads` (`convictions`), `no_successors` (`no_heirs`) and `problem` (`trouble`).
