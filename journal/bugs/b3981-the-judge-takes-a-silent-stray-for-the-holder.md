# B3981: the drill's judge takes a silent host with a stray shelf for a seat's holder

Status: fixed.

## How it showed
Seed 9301103 of the simulator broke `kept` at 5007672d. Hosts handed over their strays of a group "while the holder of slot 3 was silent". Each stray had a successor, and the file came no nearer to loss.

## Cause
The seat's holder was answering. It had deleted its shelf five minutes before, which its next challenge found a minute after the drops. The silent host had only a stray, which a copy of the keepers had ordered.
`silentIndexAt` in `drill/verdict` goes by the disks that have the slot, and that stray was the only one left.

## Fix
A host whose slot the drill destroyed within the period is still the holder, if it answers and the group's last report names it. If that report names the silent host, the drop is blamed as before.

## Tests
`TestASilentHostWithAStrayIsNotTheHolderOfASeat` in `internal/drill/verdict`, which was the expected failure.
