# B869: guests that leave together can withhold `not_found` from a closed network

Status: fixed.

## How it showed
Found while [trying to break the four rules](../breaking-the-four-rules.md). `TestGuestsThatLeaveAtARestartDoNotEndNotFound` shows it.

## Cause
After a restart, keepers say `not_found` again once the hosts that are away have at most a tenth of the seats. Guests may hold a third, and they can see a restart, since the pings stop.
If k or more of them leave then, with over a tenth of the seats, the keepers wait for them even after every file is whole again. The admin can end that wait only by giving up `not_found`.
Guests that have every one of their seats need no restart, as a third of the witnesses goes with them. `status` said so in a run on real processes.
So free keys move a share, which they should not.

## What was tried
**Waiting only for invited hosts after a restart** made the expected failure pass, and denied an acknowledged file in another test, so it was not kept.
There the invited hosts go off, a backup is made, and a file is stored on new invited hosts and a guest. Those go off, the backup is started
without `--restored`, and the first hosts return. The keeper sees what it sees when guests have merely left, so any rule that ends the wait by itself gives a false `not_found` there.
That would be [B55](b55-the-admins-word.md)'s limit, widened from nine tenths of all seats to nine tenths of the invited hosts' seats. A network with no guests has that limit already,
so the trade may be worth making, but it is a change to P16's scope and no plain fix.

**Drawing the witnesses from invited hosts alone** was not built. New keepers store once half of the tally's seats have answered, and guests count towards that, so the two shares would no longer overlap.
The tally would have to say who was a guest when it was signed, and the witnesses could follow a closing or a revocation only after the hosts had saved such a tally.

## Fix
Both, now that a store needs the [witnesses](../witnesses-of-each-write.md), who are invited hosts. The store in that other test is refused (`TestAFileOfWhichOnlyAbsentGuestsCouldTellIsNotAcknowledged`).
So after a restart the keepers do not wait for guests that they have given up.
