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

## Stand-ins on full disks
[On hard disks](hard-disks.md#the-answer) stand-ins went from an eighth of the helpers to over a quarter. We gave the model disks, and it did the same, for five reasons:
- A helper that had sent nothing yet was taken to need its wait again for each burst. So one with a lane of 170 KB was late just after the median one had finished.
- A helper that was dropped with no byte sent was remembered as 64 times slower than others, for minutes. A stand-in needs seven seeks to a lane's two, so it was late too, and then lost its own lanes.
- A second in which every request waited for a disk counted as an idle link, which makes all of them late.
- A request's due shrank with its size, and as our other requests ended. A disk's queue does neither.
- A head is asked of one host, which had no peers to excuse its wait. A new test found this one, by failing one time in three.

The rule is now that **a helper which has answered has its longest silence counted once, against its peers' times, and a stand-in's counts by the seek.**
A host answers before it reads the slot, so one that is gone is replaced as soon as before. Repeated lateness multiplies, and a head can at most double what is held against a host.

These rows are `-storm.hosts 60 -storm.mbit 100 -storm.files 3 -storm.mib 31 -storm.shelves 8 -storm.gone 0.035 -storm.told=false -storm.piece 16384`, once each, in a build that reused replies and checked no hashes.
One pair of columns adds `-storm.seeks 50 -storm.grace 40s`, and the other `-storm.seeks 32 -storm.grace 20s`. Times are against the links' floor, as above.

| | read, at 50 seeks | time | read, at 32 | time |
|---|---|---|---|---|
| as it was | 4.50 | 2.45 | 5.17 | 3.96 |
| the wait counts once, and is remembered as no more than it was | 3.06 | 2.15 | | |
| and a stand-in's counts by the seek | 2.74 | 2.09 | 3.33 | 3.35 |
| and an idle link makes no helper late that has answered | | | 2.88 | 3.23 |
| and the due does not shrink as other requests end | 2.62 | 2.07 | 2.47 | 3.11 |
| or with the batch's size: **kept** | | | 2.55 | 3.15 |

With no limit on seeks nothing moved: 2.67 and 1.25 became 2.67 and 1.26. The rule for heads was not timed alone. [Real machines](hard-disks.md#the-second-answer) bore the gain out.

**The price** is paid to helpers that answer and then withhold. In `TestHelpersThatAnswerAndThenWithholdAreSoonLeftOut` a rebuild of 4.1 s took 7.4, 9.4 and 34 s with 1, 7 and 15 of them, under the last row but one. It had taken 5.2, 7.4 and 39.

Not kept:
- **A dearer stand-in while disks are full,** which a rebuilder can tell from how much of its replies' time is one wait. We had expected this to be the cure.
  Beside the fourth row it gained 2% of the time at most, in four pairs, and lost 1% in one. It is commit af365ff4.
- **A dearer stand-in always,** at six times the median and not three. Beside the second row it gave 2.83 and 2.12, and 2.70 and 2.12 if lateness also began at 4.5 times the due.
  But where links are the limit, a storm ends with the few helpers that have most to send, and stand-ins are their only relief.
  One real storm at eight times took 0.93, and one at 1.9 times took 1.11, on a machine so short of processor that neither says anything.

## On fresh seeds
Three storms ran side by side, with the commands and builds in [the older figures](figures-of-release-0.2.md#healing).

| | seeds | heal time | forecast | wire bytes a lost byte | read for a byte sent |
|---|---|---|---|---|---|
| 5% at once | 955536206, 352205332, 916774341 | 0.77, 0.78, 0.83 | 0.78 | 1.21, 1.21, 1.23 | 3.86, 3.86, 3.68 |
| a region | 526625339, 809512021, 996605284 | 0.48, 0.49, 0.53 | | 1.19, 1.21, 1.21 | 3.55, 3.57, 3.60 |
| large files, no liar | 296539487, 785961117, 397481063 | 0.74, 0.75, 0.76 | 0.76 to 0.77 | 1.17, 1.16, 1.19 | 3.08, 3.03, 3.23 |
| 20% at once | 287880504, 116208851, 365904384 | 3.74, 3.87, 4.05 | | 1.21, 1.22, 1.25 | 5.65, 5.66, 5.83 |

Seed 916774341 lost 5.2% of the bytes and took 100.2 s, which is about 0.055 over its forecast for 5%. The forecast has since been raised by 0.025.
In seed 365904384 one honest host lost its seats for 11 slots. We have no log of why.

**The goal of 3 is still missed on one machine,** where no disk is full. In a trace of the first row, before these changes, stand-ins were asked for 231 MB.
About 80 were for the five slow hosts, 75 for those that were gone or lying, and 50 for helpers with long queues. About 40 came from lateness, or the memory of it.
