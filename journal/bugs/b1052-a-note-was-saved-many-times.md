# B1052: a host saved a commit note once for each call that came at the same time

Status: fixed.

## How it showed
By reading, and then in a test: 20 notes, each sent eight times at once, were saved as 34.

## Cause
The host looked for the note before it took the lock under which it appends. It reads only as much of the file as two notes for each of a group's files take. So an operator with over a thousand versions
in a group could have filled that part. Later notes, others' too, would then have been confirmed and never shown, and every repeated call would have lengthened the file.

## Fix
It looks under that lock.

## Tests
`TestANoteThatIsSentManyTimesAtOnceIsSavedOnce` in `host` fails without the fix.
