# B3491: one late stripe could make a slow uplink seem fast, and a store then sent its files three times over

Status: fixed.

## How it showed
`TestAStoreSendsEachByteOnceAndFillsItsLink/mixed_files` failed in 3 of 150 runs at 91871831, with up to 3.6 bytes sent for each.

## Cause
A stripe that was late went to a second relay. If the first copy then arrived, the second try seemed to have taken a moment. A trace showed the limit on 20 Mbit/s jump from 18 stripes to 224.
We take it that all of those were then late, so that every relay was given up. No failing run was traced.

## Fix
A stripe counts as having taken two round trips at least. That test then passed 78 runs of 78, which is too few to be sure. To leave second tries out of the pace too made stores beside bad relays take minutes, and was undone.

## Tests
`TestALateStripeThatArrivesJustAfterItsSecondTryBeganSaysNothingOfTheUplink` in `internal/client/scatter`.
