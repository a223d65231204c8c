# B355: on a slow uplink, `put` of a folder failed half of its files

Status: fixed.

## How it showed
In a healthy swarm, a router limited what the client sent. The senders used BBR. Found by a model that tested the clients, and wrote none of the code. It breaks P28.

| uplink, and its queue | files | before | after |
|---|---|---|---|
| 250 kbit/s, 0.2 s | 12 of 100 kB | 7 failed | all stored, in 589 s |
| 1 Mbit/s, 3 s | 8 of 1 MB | 5 failed in one run, and none in another | all stored, in 841 s |
| 1 Mbit/s, 0.2 s | 8 of 1 MB | 4 failed | not run |

With `--rate 850kbit`, the second passed in 230 s.

## Cause
`put` begins with eight stores, of 24 connections each. They filled the link until handshakes and calls to the keeper timed out. Only a store that succeeded slowly made it try fewer at once.

## Fix
A store that is slow to fail, while more than two were under way and bytes were being sent, narrows the window to two and has a second try (`bulk/window.go`).

Beginning with two stores passed the first two cases in 225 and 253 s. It was not kept: a run of duplicates widens the window again, and a swarm that refuses would take four times as long to say so.

## Cost
The first tries still waste minutes, so `--rate` is the quicker way on such a link. A file that a busy swarm refuses while it takes others may wait twice, and slows the rest meanwhile.
A pipe got no second try, and neither did a store through a gateway or the Go package, until B423.

## Tests
`TestStoresThatCrowdEachOtherOutAreMadeAgainTwoAtATime`, in `internal/app/bulk`.

## Attacked
A second model that tested the clients, and wrote none of the fix, stored two files at 250 kbit/s, in 59 s, with all slots proved; the cases above were not rerun. Eight at once through a gateway still failed (B423).
The second try also began B42's count of copies anew (B422). The test passes as another user than root.
