# B2008: a front can say 304 of a key that was replaced within a second, if release 0.1.0 wrote to the name in that second

Status: fixed.

## How it showed
A model that tested names found it on real processes. `If-Modified-Since` with the first date still got 304 (P187).

## Cause
Only the front marked an object whose date its key has had before.

## Fix
At first `put --name` took over the front's marks, which lay in an object's metadata. A model that wrote none of that reopened the bug: `Name.Apply` set none, and could not, since attributes come back as they were written (P212).

Now every write records two dates in its row, outside the attributes: when the key got it, and the latest date that the key has had. The listing keeps the same for deleted keys.
A front gives 304 only for a later date. That also mends a date that goes back, and a key that is deleted and written again within a second.

## Cost
`Name.Apply` reads what each key has, as fronts and `put --name` always did. In a large name that takes up to three nodes for a key, which are cached.
A row grows by up to 12 bytes. Release 0.1.0 skips the new fields, and drops them from the rows that it writes again.
So a model that tested the fix still got the 304 where 0.1.0 had written within that second. Such a row is the same as that of a key which was written once, and which must get 304.

## Tests
`TestAFrontAtItsBounds/two_writes_by_a_program_in_one_second` in `s3`, whose four cases all failed before, and `TestAPutIntoANameMarksADateThatItsKeyHasHadBefore` in `internal/keeper/tests/names`.

## Rows that 0.1.0 wrote
We took it that no reader could mend that case. A model that wrote none of the fix reopened it: earlier versions are kept, and show the key's earlier row. To read them is only a cost.

An attempt read back until it found another row of the key. On real processes, in a bucket of 1,000 versions by 0.1.0, the key that was replaced got 200.
But the 304 of a key that was written once took 11.3 s and 20 MB instead of 9 ms, and 5.7 s when repeated. Versions have no dates, and the key may have been deleted just before, so nothing says where to stop.
At that pace, some thousands of versions outlast a client's timeout, and each answer would need every old version to be readable. It was not kept.

To retire 0.1.0 does not end it, since its rows stay. So every new row now says when it was written, and a row with neither date gets no 304 by date: a needless 200 costs only traffic.
That adds 6 bytes to a row. Rows of ba470c3f that were written within the second of their date look the same as 0.1.0's, and get the 200 too. `If-None-Match` works for all.
P187 had no scope. It gained: "an object that ba470c3f or an earlier release wrote may get 200 where `If-Modified-Since` allows 304."
The test is `TestADateThatAnOldWriterGaveAKeyTwiceIsKnownToBeShared` in `internal/keeper/tests/names`.
