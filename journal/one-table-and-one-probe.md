# One table of offences and one probe, but not one limiter

- **Problem.** A keeper counted a host's conduct in four ways, tested hosts from elsewhere in four ways, and limited its own load in five.
  Each had its own names and arithmetic, and a newcomer had to learn them all.
- **Options.** For each: merge the mechanisms, or only rename them.
- **Choice.** Offences are one table, and probes are one package with two kinds. The limits on load stay apart.
- **Figure.** A table of seven rows replaces rules in five packages. The product did not shrink: the table added 34 lines, and the probe 70.

## Offences
Lies, failed reads and stalls had five fields in the host's record, and a flag said that a ban was waiting. Lost shelves were counted in memory. They are now
four kinds of dated count, and `judge/offences.go` says what each count costs and for how long. One function records an offence, and the flag is worked out from the count.

The thresholds are the same. The table showed one flaw: a dismissal lasted a day, but the count behind it only an hour, so one more failed read
after that hour set the count back to one. Both now last a day.

| left out of the table | why |
|---|---|
| eight stalls in a row make a host gone | a passed proof resets that count, and time does not |
| the planner passes over a host after a failed move | it is a retry delay. A move fails for many reasons that prove nothing |
| a client avoids hosts that failed its store, and a reader those that failed its read | no keeper has checked those bytes |

Lost shelves use the table, but are not written to the record: a host with an empty disk loses hundreds at once.

## Probes
Others pinged a silent host, a host was sent to read from another, the keeper read for itself, and it pinged hosts to test its own links. A review called these
one act: ask m others, and tally. That is half true. There are two kinds of probe, a ping and a read, and the keeper runs one itself or asks others to.
`keeper/probe` has that much: drawing the probers, and making the calls.

The counting of results had to stay apart, because each use trusts its probers differently:

| probe | probers | what decides |
|---|---|---|
| ping of a silent host | two keepers; five hosts if the silence is wide | any keeper that reached it; else most of the hosts. It only confirms what the keeper saw |
| routine read | one host | nothing. A bad report is a complaint |
| check of a complaint | the keeper, under a new key | its own bytes, [and nobody's word](a-keeper-reads-for-itself.md) |

The test of a keeper's own links was merged too, and soon went back to calls of its own, since it needs larger packets than a ping.

**A keeper that restarts forgets the complaints that a full catalog refused,** and `status` then undercounts until the next routine read, up to ten minutes
later (seed 150144 at 0b6715d). Saving them on its disk would not help when the host changes keepers. So a keeper that has just started probes every host at once.
That shortens the gap to one check, a grace or two, and does not close it. Only a unit test shows this: the seed was not run again.

**A mistake.** The first version (eb68835) let that early probe set each host's schedule, so all of a keeper's hosts fell due together in every later period too.
Since 5013ce5 the early probe is an extra one.

## One limiter
In 6cdd951, first pings, new callers, inventories and routine probes took turns from the challenge queue, by priority. It was 31 lines longer than the limits
that it replaced. And it left two out: the wait between counts of the hosts is no unit of work, and `rpc`'s queue of handshakes protects the peer that is called.

We ran `drill scale keepers --keepers 4 --for 20s` on four cores of a machine under a load of 100 to 180. That is a smaller drill than the usual one.

| build | seed | proofs a second, one keeper | four keepers |
|---|---|---|---|
| before all these changes (568d9a6) | 2 | 5,800 | passed: 22,700 a second |
| the table, the probe and the mistake (eb68835) | 1 | 4,900 | **failed:** 2 sessions lost after the pause |
| | 2 | 4,600 | **failed:** one keeper had no session under load |
| that, with one limiter | 1 | 6,200 | **failed:** 12 sessions lost after the pause |
| | 2 | 6,200 | **failed:** 5 sessions lost to load |
| the mistake fixed, and no limiter (f0dc50e) | 2 | 4,800 | passed: 13,400 a second |

With the limiter a lone keeper checked more proofs, and four keepers lost more sessions, which is what the limits are there to prevent. So it was removed (f0dc50e).
Two runs each on so busy a machine are weak evidence, and both builds had the mistake above.

The last row is slower than the first, and we do not know why. The hosts also made half as many proofs in a CPU-second in that run, which points to the machine,
or to other changes between those commits. It needs timing again on a quiet machine.
