# B742: a keeper without a quorum did not fill its damaged index

Status: fixed.

## How it showed
Found by the simulator: seed 103297 at 6c635dc broke `no-quorum`. A lone keeper came back from a power cut with a damaged index, and then had no quorum for 42 minutes. Two fetches of a file that had been stored
an hour before timed out, though its hosts had its slots and its packing list. No answer was `not_found`, and nothing was lost.

## Cause
A power cut in the simulator may spoil a whole page that is being written. All eleven lists were lost with the first page of the index's rows. The keeper saw that, and wanted them from the shelves.
But it fetched lists only while it had a session, and asked only hosts that its pings had reached. A keeper that starts without a quorum pings none.

## Fix
Fetching a list writes nothing to etcd, and the saved catalog has each list's hash. So a keeper with no session fetches them too, once it has run for two beats, and asks every holder that is not gone or banned
(`Tick` in `keeper/groups/seal.go`, and `listHolders` in `lists.go`).

## Cost
Without a quorum, each silent holder that is asked costs a short timeout. A list that has grown since the saved catalog was written cannot be had, and is asked for again until there is a quorum.

## Tests
`TestAKeeperWithoutAQuorumFillsItsDamagedIndexFromTheShelves` in `internal/keeper/tests/repair`. The seed passes at 6c635dc with the fix turned on at that start of the keeper, so that the run is the same until then.

## Attacked
By a model that wrote none of the fix, on real processes. One of three members was started alone, with the first page of its index's rows overwritten, one host paused and another killed.
It served all four files that its saved catalog had, where the build before the fix served none. Two newer files, and an ID that was never stored, were `unavailable` and never `not_found`. With a quorum again every file was whole.
