# B2252: a store began again and again, for a slow host that it could not do without

Status: fixed.

**Found by** a model that tested the core. With 23 hosts on 100 Mbit/s and four on 1 Mbit/s, `put --timeout 300s` of 100 MB sent 1,426 MB and failed (P28). With all on 1 Mbit/s it took 147 s.

**Cause.** A store gives up on a host that is eight times slower than the others. That allowance only doubled with each ticket, and each ticket sends every slot again.

**Fix.** Once a store has given up on slow hosts twice, it waits for any that takes 64 KiB a second.
Waiting at the first try was the other choice. It would let one slow host hold up stores that have faster hosts to go to.

**Cost.** Hosts that trickle on purpose at that rate can hold such a store for ten minutes a part, at the default code.

**Test.** `TestStallWatch`.
