# The S3 front

## The problem
Of ten tools that archive a chain's history, eight write to S3, and most read `BASE/NAME` over HTTP. None could use Holdfast. [Names](names.md) give the sorted, durable map that a bucket needs. This entry is about the protocol on top.

## Which server
An earlier trial built a rough front on each of two libraries.

| | versitygw 1.12.0 | rclone's gofakes3 0.0.12 |
|---|---|---|
| a body that differs from its signed SHA-256 | 400 | 200 |
| a wrong checksum in a trailer | 400 | 200 |
| a wrong checksum in a header | 200: left to the backend | 400 |
| multipart ETags | yes | cannot be expressed |
| new modules linked | 65 | 3 |
| added to a stripped `holdfast` | 18.6 MB | 0.5 MB |

gofakes3 acknowledges damaged uploads, so we took versitygw, and check the checksums in headers ourselves. It is in a module of its own, so that hosts and keepers do not link it. The price is a second `go.mod` to keep tidy.

## Decisions
- **A front has no state on disk.** The trial kept its newest record's ID in a local file, and so did not survive the loss of its disk. Now a write waits for a version, and a read asks a quorum for the latest one.
- **Only the existence of a bucket is remembered,** since a name is never deleted. A lone small PUT is therefore one store, with no read before it.
- **A GET waits for its first byte** before it answers. The trial sent 200 first, and broke the connection when the swarm was down.
- **Each part is a stored file,** and completing an upload only lists them. Spooling the whole upload would give it one content ID, but needs a disk as large as a snapshot. The list is in memory: see [B935](bugs/b935-a-front-forgets-unfinished-uploads.md).
- **A write's query may have only known parameters.** versitygw's routes end in a plain PUT, so an operation that it does not know could overwrite the key with an empty body.
- **A listing refuses a key that XML cannot hold,** unless it asks for escaped keys. Go's encoder would put U+FFFD in its place, and a client that went on from that key could skip others.

## What the tests catch
With five safeguards taken out together, the tests failed for each: a wrong checksum in a header was not refused, an unsure swarm gave 404, an unreadable object broke the connection,
a PUT with an unsupported header overwrote the key, and a copied range with no end failed. The last is a fault of versitygw, which counts one byte too many.

## Real clients
`make clients` now runs these in CI, with Debian's older aws-cli, rclone and restic. Its aws-cli presigns with signature version 2 unless told otherwise, which a front refuses.
The first run was by hand. Each wrote to a whole swarm of 36 hosts. Then 16 of a group's 24 hosts and the front were killed, and each read through a new front. All passed.

| client | what it did |
|---|---|
| rclone 1.73 | `copy`, `moveto`, `rcat`, `check --download` |
| aws-cli 2.36 | 20 MB from a pipe, `mv`, `sync`, an unsigned `ls`, a presigned GET |
| restic 0.18 | `backup`, `check --read-data`, `restore` |
| stellar-archivist (SDK 0.9.0) | `mirror`, then `scan --verify` of 192 real ledgers, by S3 and by HTTP |
| Galexie's datastore package | a conditional put twice, the latest ledger, a read |
| geth 1.17.10 | `download-era` of Sepolia's epoch 21 |
| wget | `-r` through the gateway's `/names/`, of what aws-cli had written |

## Speed
The figures are among [those of earlier builds](figures-of-release-0.2.md#s3).

| aim | outcome |
|---|---|
| 300 PUTs a second from 32 writers | met: 707 to 820. The trial made 111 |
| a lone PUT takes at most two plain stores at 60 ms | met: 0.93. Two runs from before the commit note waited for the second keeper gave 1.04 and 0.84. All of a name's writes go to one keeper, which may or may not lead etcd |
| multipart at 0.7 of `put`, at 100 Mbit/s and 60 ms | met: 0.88 by aws-cli, and 0.91 with parts of 64 MiB |
| the same on loopback, on two cores | 0.84 with parts of 64 MiB. **Missed** with the clients' defaults: 0.62 by aws-cli, and 0.59 by rclone |
| the same on 32 cores | **missed**: 0.14 by aws-cli, 0.35 by rclone, and 0.55 by rclone with parts of 64 MiB |

On 32 cores the clients are much of the limit. Against MinIO, aws-cli reached only 0.16 of `put`'s speed, and rclone 0.75 to 0.8.

The rest is a cost for each part. In a young swarm a shelf has 2 MiB, so a part of 8 MiB gets a group of its own: 24 shelves to open, prove and seal, and the writes to etcd for those.
For 320 MiB on two cores, in CPU-seconds:

| | client | front | hosts | keepers |
|---|---|---|---|---|
| `put` | 4.2 | | 5.7 | 0.5 |
| aws-cli, parts of 8 MiB | 2.5 | 6.3 | 10.3 | 2.4 |
| rclone, parts of 64 MiB | 2.8 | 5.2 | 6.2 | 0.7 |

Shelves grow with the swarm, and parts then share groups. That was not measured. Neither of these was built:

| option | why not |
|---|---|
| work out a part's MD5 once, where versitygw and the client package now each do | it would save 2.5% of the processor time, by the profile |
| answer a part once it is spooled, and store runs of parts as one large file | it would hide the cost, but only where the link is no limit. A 200 to a part would no longer mean that the swarm has it, a full quota would show late, and the spool would need a bound |

### A store that took twice as long
At 60 ms, one PUT of 64 or 160 MiB took twice its time in three runs of three, if it came after a multipart upload and its reading back. Alone it did not.
In the run that was traced, one host was given up as far slower than the others, and its slot was then sent again at 0.41 MB/s, which is one slot's share of the operator's link.
With `--link` given to the hosts, it did not happen in one run. So a host that finds its own limit has probably taken that share for it. Two busy cores ran all the nodes, which may be what misled it. This was not followed further.
To repeat it, use `-bench 'S3/large/front-(aws|rclone)' -large 64 -round-trip 60ms`.
