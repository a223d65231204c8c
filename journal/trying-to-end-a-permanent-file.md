# Trying to make a permanent file expire

A model that wrote none of [the terms](terms-in-the-entry.md) tried this, with a keeper's and an operator's key on swarms of its own. The findings are model-labelled, and each case ran once.

**No permanent file was lost.** One answer was wrong, and is fixed: with a lying keeper, a small temporary copy passed `verify --proofs-only` as permanent ([B3710](bugs/b3710-a-temporary-slot-passed-verify-for-a-permanent-one.md)).

## With an operator's key, on real processes
`dev` ran 10 hosts and one keeper, with 2 of 6, a deadline of 20 s and a term of 90 s. The same bytes were stored for a term and for good, and compared 135 to 150 s later. A file with no twin had expired by then.

| twins | what happened |
|---|---|
| 0 bytes to 140 MB, and 280 MB in two parts, in both orders | All came back, and were verified. While there was only the temporary copy, `verify` of the ID was exit 4 |
| In a name, by `put`, `--mirror` and standard input, in both orders, packed and not | All came back. `--keep` over a permanent path made no version |
| `--remove` over a temporary copy: in a list, in a name, and over a multipart object | All came back |
| Multipart uploads by aws-cli to both kinds of bucket, in both orders | All came back |
| S3 copies | A plain one to a permanent bucket was refused. One in parts was verified as permanent, and so came back |

## With a keeper's key, in the test rigs
| tried | what happened |
|---|---|
| A permanent group's record gets a term that is over, or an ending beside its list | Each of 200 reads worked |
| It is emptied and marked as ended: also as spent, or as struck | Reads were `not_found` for 4 to 6 s of a 20 s deadline, until an inventory listed the file again |
| The same record is emptied, with no term and no ending | The same 5 or 6 s. So terms add nothing to what a writer of the catalog could do |
| After each of the forged endings and terms, two of four holders stop | The file was repaired, and was there three terms later |
| The catalog is lost, or restored to before the permanent twin, at 1.1, 1.2, 1.3 and 2.3 terms | Never `not_found`, and whole afterwards |
| A rebuild of the twin over a permanent shelf, whole or with a header lost; then its expiry, with no successor and with the twin as one | The host refused the rebuild, and kept the shelf. This is now a test |

## The promises
The twelve [that were reworded](terms-in-the-entry.md#promises-that-were-reworded) were read beside their old words. None gives up anything for a permanent file.

## What is left
- A keeper's own challenges also name only offsets, so a small twin would pass them under a false list. That takes a keeper's key, misleads `stat` and repair, and frees no shelf. It was read, and not run.
- Not tried: a keeper's false orders on real processes, several keepers, hostile hosts, wrong clocks, power cuts, sums, and the gateway. Expiry of mixed shelves, and copies over a slot, were only read in the host's tests.
