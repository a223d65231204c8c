# Fixes that are written but not merged

Apply one with `git am -3`, finish it, and delete its file. The keeper's tests have moved to `internal/keeper/tests` since most were written, so their hunks for those go in by hand.

The attempts at B89, B250 and B1717 were not kept. Each has a test that shows how it is got round.
Those at B825, B1425, B1621 and B2221 are plain diffs, for `git apply`.
Those at B490, B731 and B1715 did more harm than their bugs: see the entries.
So did those at B840, B1705 and B2286, of which all but the first are plain diffs.
That at B1984 awaits a run on Windows.
`surplus-slots-in-the-model.patch` is a plain diff, and only for [a comparison](../outages-in-the-model.md#standbys-or-surplus-slots).
`forged-sums.patch` is a plain diff too, with [trials on real processes](../trying-to-forge-a-sum.md) that are too long for CI.
`storm-trials.patch` is a plain diff against f8d5595a, with the switches of [trials on the storm](../what-the-storm-had-lost.md#what-each-change-gained).
