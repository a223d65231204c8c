# Each interface, timed

## The problem
Only the gateway had been timed against 0f04413, and S3 only for writes. [The figures](figures-of-release-0.2.md#older-figures) now have the commands, pipes, the Go package, names and S3.

The widest gap showed only with a delay. An object that was uploaded in parts is one stored file for each, and a GET read those one after another. Each began with a look-up and its first requests, while the link stood idle.
So `curl | tar x` used 0.4 of a link of 100 Mbit/s at 60 ms, where a restore uses over 0.8.

## Options
| option | verdict |
|---|---|
| Look the pieces up beforehand | Not built. It would save only one of a piece's round trips |
| Fetch ahead into temporary files, as a crowd does | Not built. A piece of 5 MiB fits in what a fetch holds anyway |
| **Begin the next pieces early, and have each wait at its first write** (`client/inorder.go`) | No copy and no new buffer. It shares the three extra fetches that `get -o` has, so a client takes at most 18 MiB more, and a slow link has none |

One GET of 210 MiB, in MB/s, once each, side by side on a machine short of processor:

| uploaded by | before | after |
|---|---|---|
| aws-cli, in parts of 8 MiB | 4.9 | 7.5 |
| rclone, in parts of 5 MiB | 5.3 | 9.7 |

A download that stalls keeps its extra fetches, and others then read one piece at a time, as before.

## What gained nothing
Growing a pipe's buffer from 64 KiB to 1 MiB (`F_SETPIPE_SZ`). On a very busy machine, `get | cat` of 256 MiB took 2.4 to 3.2 s with it, and 2.6 to 3.5 without. That shows no gain, so it was not kept.
On a quiet one a pipe still has only 0.65 of the speed of `get -o`, so it may deserve a better trial.

## Left
These showed only in the final runs, and were not traced. `get -o` of 1 GiB, the package's small fetches and a lone `get` have 0.82 to 0.84 of their speed in 0f04413. The package's small stores have 1.01.
In a restore at 60 ms, hosts send 1.34 bytes for each byte of file.
