# B3170: on machines that are short of processor, a large loss can be repaired late

Status: open. Effect: repair. Not reproduced.

## How it showed
In drills whose hosts all shared a few cores, [storms](../a-storm-of-small-files.md#the-straggler) took up to 1.33 deadlines. This was a part of [B1705](b1705-admission-ignores-processors.md).
Stores now give way to a short processor, but rebuilds and proofs alone can need more than there is. No test shows this without depending on the machine that runs it.

## Cause
The forecast goes by hosts' links and disks. It has no term for processors: a host that is idle in the calm cannot tell how much its neighbours will leave it in a storm.

## Known issue
Keepers admit files without regard to the processor time that a repair would take. Do not run many hosts on a few cores.
