# B2591: an honest host loses a shelf if its link cannot carry the proofs within five minutes

Status: open. Effect: repair.

## How it showed
A model that tested slow hosts found it on real processes (P8). It stored six files of 1.5 MB and 30 of 70 kB, at 2 of 6, and limited three holders' uplinks with `tc`.
No file was lost, and no read failed.

| deadline | uplink | outcome |
|---|---|---|
| 60 s | 2 Mbit/s and 512 kbit/s | They kept everything |
| 60 s | 128 kbit/s | The shelf of 30 slots moved within 75 s, in three runs of three: with a reader, with none, and with `--up 110kbit`. It moved under release 0.1.0 too, in one run |
| 240 s | 128 kbit/s | Nothing moved in 190 s, in one run |

The default deadline was not tried on real processes. One run on fake time had it, with 300 files of 70 kB. A host that restarted on 16 kbit/s lost five shelves, and one on 64 kbit/s none.

## Cause
A challenge covers a whole shelf, and must be answered within a grace however slow the link, which is 10 s at a deadline of 60 s. The shelf is then lost as `stalled`, and that counts as an offence.
[B1423](b1423-a-restart-robbed-a-slow-host.md) spaced the challenges out, but did not make them smaller. It also counts on at least 62 kbit/s, whatever the host says.

That is not all of it. Those 30 proofs need only about 6 s at 128 kbit/s, and on fake time such a host kept its shelf. The real link was nearly full even with no clients, and what filled it was not traced.

## Why it is open
It was found late, and no fix has been tried. More time for a host that calls itself slow would also be more time for one that stalls (P55). Challenging a shelf in parts might keep both promises, so this is no limit.

## Tests
Expected failure: `TestAHostWhoseLinkNeedsOverAGraceForAShelfsProofsKeepsItsSeat` in `internal/keeper/tests/repair`. It has 40 kbit/s, and so shows only the cause that is known.

## Known issue
By arithmetic, a shelf with the most files needs about 0.35 Mbit/s of free uplink at the default deadline, and more at a shorter one.
