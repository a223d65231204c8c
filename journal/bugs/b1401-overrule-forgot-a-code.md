# B1401: `--overrule` forgot a code, and a recovery then dropped its files

Status: fixed.

## How it showed
A model that tested the admin's tools restored keepers from a folder that predated a change of members and of code, and ran `keeper announce --overrule`. In 3 runs of 3, 10 or 11 of 16 files could not be fetched, with every host up and no warning.

## Cause
The new set had only the older folder's codes. A removed keeper's label counts only under a code of the set, and recovery passed over the others in silence.

## Fix
Each set has the codes of every set that the folder has signed or overruled. 0.1.0 kept the overruled set in `network.toml`, so `keeper announce` mends a set that has lost a code already.
`status` counts the shelves that are passed over for their code, and says what to run. Each keeper counts those of its own hosts.

A first attempt let an invited host's shelf count under any code, and was taken back. By reading, a stolen key could have an honest host keep sealed junk under a true group's ID with a k of 1,
and if that shelf was heard first after a lost catalog, the group kept the false code. It also did nothing for an open network.

## Tests
`TestOverrulingForgetsNoCode` in `cli`, `TestASetThatHasLostACodeGetsItBack` in `admin`, and `TestShelvesOfACodeThatTheSetLacksAreWarnedOfUntilItIsBack` in `keeper/tests/recovery`. The finder's script now holds.
