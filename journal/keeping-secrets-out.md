# Keeping secrets out of the archive

## The problem
Nothing that is stored can be taken back. At ba470c3f only `put` of a file was searched, and only for Holdfast's own keys ([B1417](bugs/b1417-private-data-was-published.md)).
A second model, acting as an operator, published a validator's key with `put node/`, and an operator's config through a pipe and through S3 ([B2720](bugs/b2720-keys-were-published.md)).

Two demands pull against each other. No byte of a key may leave. And nothing that a stranger writes into a chain may have its block refused, or anyone could stop an archive for the price of a transaction.

## What is a key file
| option | verdict |
|---|---|
| Search every byte for markers, as scanners of source code do | No: a memo with a PEM key would keep its block out |
| Search text files only, as ba470c3f did | No: many chains keep blocks as JSON or CSV, and that release refused those if they quoted a Holdfast key |
| Go by mode 0600, or by names alone | No: a pipe has neither, and databases have that mode too |
| Refuse any text with a secret that is valid in this network | Not built. Every invited volunteer could then keep a block out, and so could anyone once an invitation had leaked |
| **Go by the name and the opening** | Chosen. The owner chose one, and the format the other. Only kinds of file that people write are searched within |

At first an invitation in the middle of any plain `.txt` file passed, which ba470c3f refused. A second model put most of that back: a mail header is an opening, and so is a first line that has only words up to one that a person writes, such as `Hi` or `your` ([B2900](bugs/b2900-keys-passed-in-letters-and-some-tars.md)).
A note with any other opening and no telling name still passes ([B2901](bugs/b2901-a-secret-in-a-terse-note.md)).

- **64 hex digits** are a geth node key, a JWT secret or a SHA-256. A refusal can be undone and a leak cannot, so they are refused unless the name says digest.
- **A block can mimic a tar.** A stranger may choose the bytes at 100 to 512, where the checksum and the magic lie. So the first 100 must also be a name: no control characters, nearly all UTF-8 unless it is shorter than a hash, and padded with zeros. The search looks for a header in a member's data only at the start of one that is named `*.tar`.
- **What cannot be helped:** a file whose bytes a stranger chose from the first, or after a few printable ones, can be a key file or a tar of one. No test can tell two equal files apart.

## Where it is applied
`internal/secrets` has no I/O, and `client/guard.go` applies it in `Put`, `PutStream` and `Upload`, which every other way in calls. A file is searched before its store, by reading only headers and starts.
A stream passes through a reader that holds back the undecided bytes, at most 64 KiB, so a part cannot be complete while it ends in half a key. Packs are not searched again: a script with a block after it would look like a script with a key.

## Parts of an S3 upload
Each part is a stored file of its own, and they come in any order.

| option | verdict |
|---|---|
| Keep a request waiting until its part is cleared | No. A part that ends within a member's start needs the *next* part, which a sender with one connection sends only after the answer |
| Wait a while, and then store it unsearched | No: a part 1 that is retried would publish the rest |
| Move the undecided tail to the next part's file | Not built. It saves disk, but parts that come early still need a spool, so it would be a second mechanism |
| **Spool it, acknowledge it, and store it when it is cleared** | Chosen. Unfinished uploads were already lost with the front, and the Complete stores and proves all that is left |

Our first version searched again from part 1 when a part was replaced. A sender that replaced a whole tar then had the search run through a mix of two, lose its place and clear the rest: the test found the key on the hosts. Parts after a replaced one are now doubted until they are sent again.

A Complete may leave out a part by which later ones were searched. It is searched again and refused, but those bytes may have left. [B5153](bugs/b5153-a-key-leaves-if-a-complete-omits-a-part.md) has what is done about that.
Uploads that each hold a part of several GiB can fill the 16 GiB between them. They get 503 until one is aborted.

P189 was "Multipart uploads work, with UploadPartCopy and Abort: up to 10,000 parts of up to 5 GiB, in any order." It gains: "**Scope:** at most 6 GiB of parts may be ahead of the search for secrets; more get 503."

## What it costs
On three cores of a shared AMD EPYC machine, `go test ./internal/secrets -bench .` gives these. A stream's figure includes its copy out of memory.

| input | speed |
|---|---|
| a stream that is no tar, or a tar of 2 MiB members | 23 GB/s |
| a tar of 4 KiB binary members | 4.7 GB/s |
| a tar of 4 KiB JSON members | 0.76 GB/s |
| a binary file | 0.7 µs, and one read of 512 bytes |

Whole stores of 256 MiB of new data, to five hosts with a code of 2 of 4 and disks in memory, took these seconds: medians of four alternating runs, whose range was up to 0.7 s.

| | before | after |
|---|---|---|
| `put a.tar` | 1.17 | 1.14 |
| `put -` of a tar | 1.53 | 1.56 |
| `aws s3 cp -` of a tar | 3.12 | 3.29 |
| `aws s3 cp -` of other bytes | 2.76 | 2.87 |

A spooled part has its MD5 worked out twice, which also checks the spool. That is the likely cause of any real difference in the third row.

Keys and tars made by OpenSSL, ssh-keygen, GnuPG, GNU tar and Python were all known, but for encrypted PKCS #8 in DER, which was then added.
Of 76,888 files in Go's source and module cache, with geth's and Stellar's test history, 119 were refused. Those not named `*.pem` or `*.key` were test keys and credentials by their names, but for three of geth's checkpoints, each a lone hash. That name now passes.

## The client's own key
No stranger knows the key of the config in use, or its S3 secret, so those can be refused anywhere without letting anyone keep a block out. They have about 30 forms: raw, hex, base64 at each alignment, and those texts in UTF-16 and in base64 again.
Every form has 32 bytes or more. So one word of 8 bytes in every 25 is looked up in a filter, whatever the number of forms, and only a whole form counts.

| a part or a stream that ends in what may begin a secret | verdict |
|---|---|
| Wait only if its last bytes match | No. Whoever can upload could see which parts are stored at once, and so guess the key a byte at a time |
| Refuse half a secret | No: the other half would have left |
| **Always hold back the last 63 bytes** | Chosen. So every S3 part now waits for the next, or for the Complete, as those of a tar could |

That puts every upload, and not only a tar, under P189's bound of 6 GiB ahead of the search. A model that tested this had an upload numbered 1, 3, 5 stop there. So once room runs out, the search of anything but a tar passes over missing numbers. A front keeps each part's first and last 63 bytes, so a part that is replaced or left out needs no other read back, unless the upload is a tar.
Five tests of the front needed a lone part to be stored before its Complete. They now send one more part, which they leave out, and want the same answers.

A stream is searched at 5.5 GB/s on one core (`BenchmarkOwn`), which is 0.1 s for 512 MiB. A file is read once more, so one that does not fit in the page cache also costs that pass over its disk, which was not measured.
These are median seconds for 512 MiB of new data, to five hosts with a code of 2 of 4, all on three cores of a busy AMD EPYC machine. Runs alternated, and their range was up to 4 s, so the times show no difference.

| | runs | before | after | the client's processor time, before and after |
|---|---|---|---|---|
| `put` of a file | 4 | 4.0 | 3.5 | 3.5, 3.4 |
| `put -` | 6 | 3.9 | 3.7 | 3.4, 3.5 |
| `aws s3 cp`, with no part held | 4 | 7.2 | 7.4 | not measured |

The first version of the stream took 4.1 s of processor time. It wrote its spool 63 bytes off the pages, so reads now end on a page.
