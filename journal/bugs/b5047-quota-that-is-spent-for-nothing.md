# B5047: a mirror that keeps failing is charged at each run, and deletions one by one beyond the quota end after about 1,500 paths

Status: partly fixed. Effect: requests.

## How it showed
Models that tested the clients found three cases on real processes.
1. A folder had 60,000 small files, and one that could not be read. Three runs of the same mirror made no version, and were charged 13.3, 8.9 and 8.9 MB (P583).
2. Beyond the quota, `aws s3 rm --recursive` got 403 after about 1,500 paths in 305 versions, where about 20,000 paths or 650 versions are promised (P586).
3. Of 80 small stores that were to leave 1 TB of a quota of 100 MB free, 52 were acknowledged (`WithSpareQuota`). Other runs denied them all.

## Cause
1. The packs repeat, but the nodes of the listing do not, since their rows have the date of the run.
2. A removal beyond the quota stores no nodes, so each version repeats all the earlier removals. The cost grows with the square of their number, and aws-cli sends one in each request.
3. A batch of small files was offered with its first file's spare quota.

## Fix
For the third case, a batch asks for the most that any of its files is to leave. If it is denied, each file is offered alone, as after any failure.
To begin a new batch for each figure would end the batches of `put --name`, whose figure changes with every file.

For the other two a fix was weighed, and not built.
1. A mirror could keep its nodes in a temporary file until its commit. That takes about 200 MB for a million files, in a folder that is often in memory. Rows cannot repeat, since their dates decide a 304. A second model did not accept that as a limit, so the case stays open.
2. Nodes could be charged to the removals' account too. But 650 versions of the least size take all of its 16 MiB, so no design that also stores the removed paths anywhere reaches that figure.

## Cost
Near the quota, a batch can be denied though some of its files then fit.

## Tests
`TestFilesThatAreStoredTogetherEachLeaveTheirOwnSpareQuota` in `internal/client/upload`.
Expected failures: `TestAMirrorThatFailsAgainIsChargedNothingMore` and `TestManySmallRemovalsGoOnBeyondTheQuota` in `internal/keeper/tests/names`.

## Known issue
Do not leave a failing mirror to run from cron. Beyond the quota, delete with `holdfast rm -r` or S3's DeleteObjects, which take many paths in one version.
