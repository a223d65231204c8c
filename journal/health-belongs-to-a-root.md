# `stat` and `verify` must tell a true copy from a false one

- **Problem.** Any operator can store other bytes under a file's content ID. With the true copy lost, `stat` said `whole` and `verify` passed.
- **Options.** Sample more; trust an ID that has one root (the hash that commits to a stored copy's slots); have keepers check each root;
  know the root, or else read the whole file.
- **Choice.** The last. `put --json` records the root, and a copy under any other root is read in full and encoded again.
- **Figure.** A 64 MiB copy with one wrong byte passed `verify` 20 times of 20. It now passes none.

## How we knew
A reviewing model stored a file with one byte changed, under the true content ID and tree, and deleted the true copy's shelves. `get` failed, as it
should. But `stat` reported the healthiest entry under the ID, and `verify` read one stripe of 256. Proofs show that hosts have what was
stored under a root. Nothing short of reading ties that root to the content ID: a slot's tree and the file's tree hash the same bytes at
different positions.

## Options
| option | why not |
|---|---|
| more samples | one wrong byte in 4 GiB is one stripe of 16,384 |
| trust an ID that has only one root | right while the catalog has the true entry. It is wrong for an ID that was never truly stored, or whose file and catalog were both lost, and those are when people run `verify` |
| keepers check each root once | 2 PB through machines that carry no file bytes |
| the root in every line of a list | the plain line, `CID  PATH`, is fixed, and scripts parse it |
| **the root in the JSON line; else a full read** | chosen |

## What it costs
`verify` of a plain list, or of a bare ID, now downloads each file, where it read 256 KiB. `verify --json` prints a list that has the roots,
so that is paid once. `--proofs-only` refuses to run without roots, since it could pass a false copy.

`stat` reads nothing unless an ID has several roots, or one that it does not know ([B22](bugs/b22-whole-with-no-hosts.md)). Then it reads them, the healthiest first, until one is genuine. A keeper cannot tell,
so it lists the roots and reports on the one that is worst off, and the dashboard says that it does not know.

## Not covered
`stat` of an ID whose only root is false reports that root's health if it has fewer than k slots held. `verify` does not pass it.
