# B94: k good slots that are split between two copies of a file do not give it back

Status: open.

## How it showed
`check/run --scenario catalog-away --seed 101` at f0f747d broke P3. A client had been frozen in a store, and had tried again, which left two copies with one root. Later 27 of 32 hosts
were frozen. The other five had slots 4 and 8 of one copy and 2 and 6 of the other, and any four give the file back. `get` failed with `unavailable`, and `stat` said `lost`.

## Cause
A reader tries each location of a file apart, and a repair draws on one group's shelves. Copies with one root have the same slots, so they could be pooled.

## What was tried
There was no time for a fix.

*Left to try:* when no location serves by itself, read from the sources of all that share a root, each at its own group and offset. Do the same for a rebuild.

## Cost
None.

## Tests
Expected failure: `TestKSlotsThatAreSplitBetweenTwoCopiesGiveTheFileBack`, in `internal/keeper`.

## Known issue
A file that was stored twice has two copies on different hosts. If each has lost more than n−k slots, the file is `unavailable` and is not repaired, even where the two together have k. One copy
alone would be unreadable too, so it takes a very large outage. Bring the missing hosts back, or store the file again.
