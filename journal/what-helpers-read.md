# What helpers read for the shares that they send

## The problem
Under the lane code a helper should read one byte for each that it sends. In storms it read 5.2 to 6.2, and the goal was 3.

## Where the bytes go
Hosts were built to log each repair read. These are from `drill storm --target --hosts 48 --random 0.042 --over 0 --restores 1 --calm 0.2 --seed 1`, on three cores, after the changes below.
The log also covers the liar's shelves, and probes.

| reads | share of the bytes sent | read for each byte of theirs | adds to the whole |
|---|---|---|---|
| lanes of large files | 0.78 | 1.16 | 0.90 |
| lanes of small files | 0.05 | 10 | 0.46 |
| stand-ins | 0.12 | 17 | 2.02 |
| those of rebuilds that were cancelled | 0.055 | 6.7 | 0.37 |
| heads | 0.003 | 11 | 0.03 |

- **A stand-in** reads all 16 lanes, so a share p of them costs 1 + 15p. Here a twelfth of the helpers were dead, lying or on a fifth of a link. That alone makes 2.2, and no choice of helpers can go below it.
  The other stand-ins take work from the hosts that have most.
- **A helper checks whole leaves** of 16 KiB, so that it never signs for its own rot. That adds an eighth to a large file's lane, and is most of what is read for a small one. A disk pays for the seek, not for those bytes.

## What each change gained
The model is `TestAStormKeepsLinksFullOfUsefulBytes` in `gather`, on fake time, with
`-storm.hosts 100 -storm.mbit 2 -storm.files 1 -storm.mib 13 -storm.shelves 7 -storm.gone 0.035 -storm.told=false -storm.atonce 2 -storm.piece 16384`.
The last column is the time for nine shelves in ten, against the links' floor. Each row is one run, and like runs differ by about 0.03 in both of the last two.

| | sent for a lost byte | read for a byte sent | time |
|---|---|---|---|
| a stand-in replaces any helper that seems three times as slow as itself; batches of 2 MiB | 1.052 | 3.75 | 1.32 |
| batches are whole files, or aligned runs of 64 stripes | 1.037 | 3.35 | 1.30 |
| and a stand-in replaces only a helper that is three times as slow as the median one: **kept** | 1.038 | 2.98 | 1.32 |
| the same at twice; at 1.4 times | 1.039; 1.037 | 3.32; 3.66 | 1.32; 1.31 |
| at 32 times, so nearly only once a helper is late | 1.040 | 2.72 | 1.34 |

The first rule compared the worst of 16 helpers with the best of seven stand-ins. And what a rebuilder knows of a queue fades, so a host that it had not asked always seemed idle.
Two smaller changes were not measured alone. A host opens a slot for shares with 4 KiB, not 12, and a stand-in reads neighbouring lanes together.

On real processes, one run each of the storm above:

| | heal | wire bytes a lost byte | read for a byte sent |
|---|---|---|---|
| as kept, in two builds | 0.70; 0.68 | 1.27; 1.24 | 3.85; 3.68 |
| a stand-in only at eight times the median | 0.74 | 1.29 | 3.75 |
| as kept, with `--liar=false --large-share 1` | 0.66 | 1.18 | 3.13 |

**So the goal of 3 is missed.** The stricter rule had 11.5% of stand-ins for 13%, but more of its rebuilds were cancelled, and it healed later.

At the target's own sizes of files it is met, with 2.8 [on real machines](hard-disks.md#the-answer), but only while disks have seeks to spare. A later trace of the storm above, at a weight of 4, read 4.2.
A tenth of its lanes were on hosts that were gone, lying or slow, which with the leaves makes over 3 already. Under 3% more were taken from sound helpers.

## Tried or considered, and not kept
- **The patch as soon as a helper is late,** with 22% of the helpers gone. At 3, 5 and 12 times a request's due, the model's times were 1.59, 1.65 and 1.55. It stays at 12.
- **A cheaper stand-in.** We found no check among the stored symbols with fewer than two whole rows in it, so the missing symbol seems to need 16 others.
- **Batches of whole tiles** would halve a helper's seeks in files over 16 MiB, and double a rebuild's memory. Try it if hard disks prove to be the limit.
- **A seventeenth lane,** shared with one slot of the same class, lets a rebuild miss one helper for nothing. By arithmetic that halves the stand-ins, for about 2.5 in all. It takes 6% more disk and upload, and another format.
