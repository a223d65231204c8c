# B3170: on machines that are short of processor, a large loss can be repaired late, and fetches can be slow meanwhile

Status: open. Effect: repair. Not reproduced.

## How it showed
In drills whose hosts all shared a few cores, [storms](../a-storm-of-small-files.md#the-straggler) took up to 1.33 deadlines. This was a part of [B1705](b1705-admission-ignores-processors.md).
Stores now give way to a short processor, but rebuilds and proofs alone can need more than there is. No test shows this without depending on the machine that runs it.

[The target's storm](../links-old-against-new.md#the-storm) later showed the like in two runs of three, which were filed as B3371. Fetch p99 was 16 and 22 times calm, and the storms took 0.92 and 1.30 of the deadline.
In those two the hypervisor kept the cores waiting for 608 and 2,112 s, against at most 404 in the others. They were not traced further.

Fake time stands still while a goroutine computes, so neither the simulator nor a test on it can be short of processor.

## Cause
The forecast goes by hosts' links and disks. It has no term for processors: a host that is idle in the calm cannot tell how much its neighbours will leave it in a storm.

## Known issue
Keepers admit files without regard to the processor time that a repair would take. Hosts that are short of it may also serve readers slowly in a storm. Do not run many hosts on a few cores.
