# B2741: a bucket in the host name was ignored, so a sync deleted local files and a write went to another bucket

Status: fixed.

## How it showed
A model ran aws-cli with `addressing_style = virtual`, which is the default of Amazon's Go library. A listing was answered with the list of buckets, which clients read as empty. `aws s3 sync --delete` then deleted the local files and exited 0.
A PUT of `history/era/new` landed in the bucket `era`, and an empty PUT of `history/DONE` made a bucket (P91, P95).

## Fix
Under a `--domain`, the bucket is moved from the host name to the path before anything else reads the request (`front/hosts.go`). Elsewhere a request gets 501 if it shows one of these signs:
- Its path is too short for its method, parameters or `x-id`. That needs no host name, so it holds behind any proxy, and for a bucket that does not exist.
- Its host name, or one that a proxy forwards, has a dot, and is neither an IP address nor a `--domain`.

## Options
| option | why not |
|---|---|
| Refuse only names that begin with a bucket | The first fix. It spared fronts behind a proxy a flag, but misread requests for a bucket that does not exist |
| versitygw's `WithHostStyle` | It runs after our table of operations, which would take every listing for one of buckets. It also finds the domain in the middle of a name |
| Look up each possible bucket | After a lost catalog every unknown label is `unavailable`, so an ordinary name would fail for good. It also misses other cases of letters |
| Keep the list of buckets for a second | A bucket that was just made would be misread |
| Resolve the parent of the host name | Any reader could make the front send look-ups, and a parent often has the same address |

## Cost
A front whose name has a dot needs `--domain`, also behind a proxy. [B2742](b2742-a-missing-bucket-in-an-unknown-host-name.md) is left.

## Tests
`TestBucketsInHostNames` in `s3/cmd/holdfast-s3`.
