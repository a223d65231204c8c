# B1582: if over a third of the oldest hosts go at once, and over half in all, stores wait for them or for the admin

Status: limit.

## How it showed
It is the cost of the [witnesses](../witnesses-of-each-write.md). P28 promises stores once n hosts have joined.
The half need not go at once. While over a third are away their list cannot change, so each later loss counts against it, however slow. Seeds 9710008, and 5, 7, 14 and 16 under `churn`, stopped so. `status` warns from the start ([B5532](b5532-no-warning-of-silent-witnesses.md)).

## Why no fix is possible
Keepers that lose over half of their witnesses at once see the same whether those are dead, or are beyond a partition with a copy of the catalog.
That copy sees a restart after which a minority is missing, so it must go on by itself (P9, P28). If the first keepers go on too, there are two catalogs: each takes a different version under one number (P83, P89), and the copy denies the other's files (P16).
So one side must wait, and only the smaller can. Guests cannot decide it, since they may answer both.
A network with no file yet is no exception: its copy would say `not_found` all the same.

Between a third and a half, the list could change on a bare majority's word, and seed 5 would then have gone on. But the new list would vouch for the catalog, so that is belief by a bare majority.
Such a majority shares one host with a rival's half, so one witness that lies or has an old disk could have a file denied, where it now takes eight. That is a choice of the right answer, and no impossibility. Nobody else has checked this paragraph.

## What was tried
A write was given the smallest quorum that still overlaps belief: 17 of 47, or 3 of 7. Nine tests that had been changed for this limit were put back as they were. Four then passed, and five still failed.
But a keeper that had been replaced acknowledged a file (`TestAReplacedKeeperAcknowledgesNoFile`), and one lying witness could have had a file denied, where it now takes eight. It was not kept.
With exactly half gone, stores go on and names wait ([B1692](b1692-guests-do-not-keep-names-going.md)).

## Tests
`TestNothingIsAcknowledgedWithoutTheWitnesses` in `internal/keeper/tests` has the expected failure, and so has `TestNewHostsReplaceOlderOnesThatAreGoneWithoutTheAdmin`.
The other tests that had been changed for it [have their old steps back](../taking-back-excuses.md#the-tests-that-the-witnesses-had-loosened).

## What to do
Bring the hosts back, or run `holdfast end-wait --yes`. To replace most hosts, use `holdfast host leave`, or stop under a third at a time.

## The argument, checked
A model that wrote none of it tried to break it, by reading. It holds. To take only plain files would still let the copy deny them.
