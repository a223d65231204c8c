# B5041: just after `keeper remove`, `status` asked for `end-wait --yes`, and `--restored` was not refused

Status: fixed.

**Found by** a model that tested the admin's tools.

**How it showed.** For about ten seconds after a plain keeper's removal, with every host good, `status` said that hosts were away, and that `end-wait --yes` goes on without them.
For five minutes, a keeper that was started with a needless `--restored` was believed. Either marked a sound catalog as lost, for good.

**Cause.** A new set begins a generation, in which every host is asked for its shelves again, but no scan. Only the scan held `end-wait` back, so hosts that had yet to be asked counted as away.
And the guard on `--restored` (B1810) needed the admin's word, which a removal suspends.

**Fix.**
- `View.Asking` says that some host in reach has yet to show its shelves to this generation. It ends with the scan's own limit, four graces. Meanwhile `status` does not ask for the word,
  and `end-wait` waits wherever too much seems to be missing. That also covers a restart, and a new set in a network that has yet to be founded.
- `--restored` is also refused while only a removal has suspended the word. The record shows that already: the word lapsed after the last wait began.
- The warning names the removal, where it said that the keepers had restarted.

**Cost.** If hosts are away, and another has just fallen silent, `end-wait` waits until that one is given up, which takes a grace.

**Tests.** `TestEndingTheWaitIsNeitherAskedForNorTakenUntilHostsHaveBeenAsked`, `TestEndingTheWaitIsAskedForOnceHostsAreAwayAfterARemoval` and
`TestANeedlessRestoreIsRefusedJustAfterARemoval`. All three failed without the fix.
