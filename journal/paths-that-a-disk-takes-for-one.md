# Paths that a disk takes for one

## The problem
`get --list` exited 0 with one file standing for `Block` and `block` on exFAT ([B803](bugs/b803-a-restore-merged-two-names.md)).
Disks also fold Unicode forms and trailing dots, give files short names, and have links between folders. The rules can differ from one folder to the next.

## Options
Only the last was built.

| option | why not |
|---|---|
| fold the names ourselves | it guesses: it refuses good lists on ext4, and misses rules that we do not know |
| compare inode numbers | exfat-fuse gives each spelling its own, and hard links share one |
| make the whole tree as empty files first | it doubles the files created, and misses links and mounts in the real tree |
| read everything again at the end | it doubles the reads, tells only after a file was replaced, and misses two names with one content |
| go by what was there when the run began | chosen |

## The rule
A path that was free when the run began must still be free when its file is given that name, even with `--replace`.
That needs no knowledge of the disk, and costs one `lstat` for each path.

Paths that were taken can be one file only if they have the same size and time, and one is not spelled as its folder lists it.
Only those are tried out, by creating their names in a hidden folder. The path whose content is there wins, so a second run changes nothing.

Two folders that the disk merges are no failure while every file in them has a place of its own.
