# A ticket reserves nothing

## The problem
A swarm must take no more than it could heal in time. If tickets count against that, unused ones keep others out ([B651](bugs/b651-unused-tickets-keep-other-operators-out.md)).
If they do not, stores that come together all pass ([B573](bugs/b573-stores-at-once-all-passed-admission.md)). The commit is too late to refuse, since hosts keep what they have proved.

## Options
The figures are from the tests in `keeper/tests/store/admission_test.go`, on a swarm with room for 2 MB.

| option | result |
|---|---|
| Count tickets, and give one operator five eighths | One unused ticket left another operator 4 files of 10. Three keepers took three files, where one fitted |
| Count tickets, and ask the other keepers | Mends B573 alone |
| Hosts give no first proof without a keeper's signed admission | Not built. It costs every store a round trip, and a host that restarts keeps unproved uploads anyway |
| Admit between the upload and the proofs, but only near the limit | Chosen. 10 files of 10, and one file of eight |

## The design
- A ticket is **firm** while all firm tickets fit 20 times, for each keeper, in what the swarm could still take. They fit in the margin between 0.85 and 0.9 of the deadline, so they count against nobody.
- Any other is **provisional**. Its client calls `BeginCommit` before it asks for a proof. The keeper reads the last block back from k hosts, counts the store for one lease, and asks the other keepers for their counts.
- A silent keeper is taken to have as much as the one that asks.
- One operator's tickets at a keeper must still fit together, so that its own uploads are not wasted.

## Cost
A provisional store takes a round trip more, and a read of a block from each host. It may be refused after its upload.
To keep room from others for two leases, an operator must upload as much.

An altered client can have its slots proved without asking, and hosts keep those. They are never acknowledged, and are charged to its quota.
That can take a swarm past its limit, by what was left, for each such key at each keeper. Before, it was by one file of that size at each keeper.
