# B5441: `host status` blamed a host that gave seats back

Status: fixed.

## How it showed
A model that tested [levelling](../levelling-the-seats.md) found it, before any release had that. A host that was never at fault gave two seats to an emptier one.
Its status then said that it had "2 standbys for seats that it lost while away", and gave reasons for the move, such as "it answered late", of which none was true (P221, P507).

## Cause
Keepers do not tell a host why a shelf moves. It guesses from its own recent past (`causeOfMove`), and the words for its guesses were older than levelling.

## Fix
Standbys are now "for seats that it once had". Each cause under which a giver may note the move ends with "or else an emptier host took them back, which is no fault of this one".
Those are `other`, `absence` for a host that has itself been away within a day, and `conduct` for one that has lately failed a read.

## Cost
The reasons are less definite, since the host still cannot tell which it was. The causes in `--json` are unchanged, and remain the host's guess.

## Tests
`TestAHostThatGaveSeatsBackIsToldSo` and `TestSeatsAndStandbysAreShownApart`, in `internal/app/volunteer`.
