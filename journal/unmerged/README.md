# Fixes that are written but not merged

Apply one with `git am -3`, finish it, and delete its file. The keeper's tests have moved to `internal/keeper/tests` since most were written, so their hunks for those go in by hand.

The attempts at B89, B250 and B1717 were not kept. Each has a test that shows how it is got round.
Those at B825, B1425, B1621 and B2221 are plain diffs, for `git apply`.
Those at B490, B731 and B1715 did more harm than their bugs: see the entries.
So did those at B840, B1705 and B2286, of which all but the first are plain diffs.
Those at B172 and B175 are plain diffs, each with a test whose last case shows how a host gets round it.
That at B1984 awaits a run on Windows.
`surplus-slots-in-the-model.patch` is a plain diff, and only for [a comparison](../outages-in-the-model.md#standbys-or-surplus-slots).
`forged-sums.patch` is a plain diff too, with [trials on real processes](../trying-to-forge-a-sum.md) that are too long for CI.
`b5121-b5125-b5360-attempt.patch` is a plain diff, and did more harm than its bugs.
So is `b5700-attempt.patch`, with the attempts at B5360, B5361, B5590, B5593 and B5594: see [B5700](../bugs/b5700-false-dates-made-rclone-destroy-sound-data.md).
`stand-ins-in-the-forecast.patch` and `uneven-seats-in-the-model.patch` are plain diffs, for [the forecast's trials](../admitting-host-by-host.md).
`counting-calls.patch` is a plain diff that counts a keeper's calls and handshakes, and can quarter its limits, for [runs on many machines](../keepers-in-a-storm.md).
`storm-trials.patch` is a plain diff against f8d5595a, with the switches of [trials on the storm](../what-the-storm-had-lost.md#what-each-change-gained).
`levelling-trials.patch` is a plain diff, with the switches for [the options of levelling](../levelling-the-seats.md#options).
That at B5155 is a plain diff, and refused runs that fit: see B5382.
That at B2131 is a plain diff, and shortens the repair without bringing it within the deadline.
