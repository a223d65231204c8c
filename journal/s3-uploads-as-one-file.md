# An S3 upload in parts is stored as one file

## The problem
aws-cli sends any file of over 8 MiB in parts, and the front stored each part as a file. So `holdfast get` of the file's true ID
said that it had never been acknowledged, and a copy of 100 MB that the network already had was charged 101 MB.

## Options
| option | result |
|---|---|
| Tell users to raise `multipart_threshold` | Not a fix: the defaults still give no ID. It remains the advice above 1 GiB |
| Store the parts, and then the whole | Not built. It doubles the uplink and the charge |
| Hold the parts in `TMPDIR`, and store the whole at the Complete | Chosen |

Held parts have room of their own, so they cannot starve the search of a tar. Once a part finds no room, the upload goes on as before. What it
already holds waits for the Complete: that can send an early 200, and a part's request cannot. If the whole cannot be stored for a local
reason, the parts are tried, since they need no second copy. Each spool is checked against its part's MD5 as it is read.
The search for secrets is unchanged, and ends before the first byte is stored. The ETag stays that of the parts, which rclone checks.

## Measured
aws-cli with its defaults, 40 MB, 26 hosts and three keepers on two busy cores. All traffic but that between aws-cli and the front shared 100 Mbit/s. One run each.

| | time |
|---|---|
| each part as it comes (`--hold-mib 0`) | 27.1 s |
| held, and stored as one file | 23.7 s |

Uploading it again under another key, and then with `put`, left the operator's usage at 81 MB, which is that of the two files above.

## Costs
- Receiving and storing no longer overlap. That is nothing for a front beside its writer. A distant writer waits for the sum of the two, where it waited for the longer. This was not measured.
- A front that dies loses the held parts. It already lost the list of them (B935), and answers `NoSuchUpload`.
- An abandoned upload keeps its room for a day.
- The sizes of the parts are not stored, so `partNumber=1` gives all of such an object.

## Installing the front
`go install` refuses a module with a `replace` directive. One module for everything would put versitygw's dependencies into the graph of every
user of the library. A required version needs a tag before the commit that uses it. So `s3/go.mod` does not name the library: `s3/go.work` supplies it
in a checkout, and `go install` finds the newest. The cost is that an old front, installed so, gets a new library.

## The promise
P193 was: "Versions, tags, locks, encryption, changes of policy, forms, ListParts, ListMultipartUploads, grants and ACLs that ask for privacy get 501."
It is now: "Versions, tags, locks, encryption, changes of policy, forms, grants and ACLs that ask for privacy get 501." Its second sentence is unchanged.
A second model checked that it gives up only the 501 of those two listings, which now work. GetBucketVersioning is answered too, but to enable, list or ask for versions still gets 501.
