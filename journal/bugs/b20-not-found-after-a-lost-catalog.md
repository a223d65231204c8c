# B20: an acknowledged file was `not_found` after a lost or old catalog

Status: fixed.

## How it showed
- A file's hosts were off, with under a tenth of the seats, and the keeper lost its disk. `get` exited 3, under a green `status`.
- Keepers were put back from the folders that `init` made, as the runbook said, and k new hosts reached them first. Every old file was `not_found`.

## Cause
Keepers denied a file once the hosts of nine tenths of the seats had been heard. No count of hosts can be exact: the last tenth may have
every slot of some file, and a catalog that meets only new hosts sees just what a new network would.

## Fix
`not_found` needs the admin's word, which `holdfast end-wait` gives and the generation's record keeps (`catalog/word.go`).
- A catalog that is empty, that a host shows to have gone back, or whose keeper is started with `--restored`, has no word. `dev` gives it for a swarm that it has just made.
- A restart from disks suspends it. It holds again after a grace, in which hosts that the catalog never knew can join and show a later mark,
  if fewer than k known hosts are unheard. A host that has been given up for gone since the word last held still counts as unheard, across any number of restarts.
- `sure` is apart from this, and still comes back by the count of seats.
- `status` has one warning that asks for `end-wait`, and another while seats that the catalog once had are unheard. `end-wait` says how many hosts those are.

## Cost
A new network needs one more command. Misses are `unavailable`, and a `get --timeout` of one takes its whole timeout, for five minutes after every restart of all
keepers, and until the admin acts after a lost catalog. At the target about 14 hosts are silent at any time, so there a restart of all keepers needs the admin too.
Stores, and reads of stored files, are as before. The generation's record has a new field, and `status` three. What cannot be fixed is [B55](b55-the-admins-word.md).

## Tests
`keeper/tests/recovery/end_wait_test.go`. All but the expected failures fail if look-ups ignore the word.

## Attacked
A second model restored keepers on real processes, with and without `--restored` and with a host and a keeper away, and ran 30 random histories of restores, losses and cuts on fake time, with no false `not_found`.
One came from a keeper whose backup had run beside it, and is mended under [B21](b21-second-catalog.md).
