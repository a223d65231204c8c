# B3250: an S3 sync can miss a file that is rewritten just as its upload begins

Status: limit.

The case that first showed, a retry that was dated late, is fixed. What is left lies in the client, and has a checked argument below.

## How it showed
`aws s3 sync` began to upload a file of 3 MB. The file was replaced by one of the same size, and two seconds later the front was killed and started again.
That sync and the next exited 0, and the bucket kept the old bytes, in both of two runs.

## Cause
aws-cli signs each attempt anew, and sends the file that it opened for the first. Since [B2021](b2021-a-small-write-behind-a-proxy-is-dated-late.md) an object has the date of its signature, which was then later than the rewrite.
A 503 has the same effect as a restart.

## Fix
Amazon's libraries give all attempts at a request one ID, and number them. A retry gets the date of its first attempt (`front/attempts.go`).
A front that did not see that attempt dates the retry 15 minutes early. We chose that figure since a slow clock may already date a write as early, so the most that a date can be off by only doubles.

## Options
| for a retry whose first attempt was not seen | why not |
|---|---|
| refuse it for good | Each restart, each refused connection and each second front would fail uploads that succeed today, also for writers that never look at a date |
| date it in 1970 | Every mirror that goes by dates would miss the overwrite, and a clean-up by age would delete the object |
| save first attempts on the disk | It misses those that never arrived, or went to another front |
| date every retry early, and remember nothing | Overload makes retries common, and each would widen [B2740](b2740-a-mirror-can-miss-an-overwrite.md) |

## Cost
The next sync sends once more a file that changed in the 15 minutes before such a retry. B2740's window is wider by that much for it.

## What is left
No request says when its sender read the file. So a rewrite is still missed if the attempts that a front never saw took over 15 minutes, or if the client does not mark its retries and no front with that config's folder saw the first ([B3260](b3260-an-unmarked-retry-was-dated-late.md)).
It is also missed, with no retry, if it falls between the sender's opening the file and a later second in which it signs. A second model showed that by pausing aws-cli 1.45 and 2.9 there for 2.5 s.
That is B2740's choice again: each minute that a date is moved back for the uploader is one in which a mirror can miss the overwrite.

## That argument, checked
A third model had aws-cli 1.45 pause for 2.5 s after a rewrite of the same size, and then sync again. Each cell is one run, and every sync exited 0. Amazon's own service was not tried.

| the file was replaced | this front | MinIO of 2025-01-20 |
|---|---|---|
| between opening and signing | old bytes | old bytes |
| between signing and sending | new bytes | old bytes |

Its verdict is that this is a limit. The front stores the bytes that it was sent, and the request is the same as if the file had been opened just before the signature. The wrong comparison is the client's, of a size and a date.
- **Date a write from its sender's last listing,** which comes before the opening. But a front may not have seen that listing, and a later one from the same machine would hide it. B2740's window would be as long as the whole sync.
- **Date only new keys early,** as no mirror has their old bytes. But one may, if the key was deleted and written again. Overwrites would be missed as before, and so would any pause longer than the margin.
- **List a size or date that never matches.** Every sync would then send everything, and other readers would get a false answer.

## Tests
`TestProtocol/retries` in `s3/cmd/holdfast-s3`.
