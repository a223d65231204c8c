# B423: uploads at once crowd each other out of a gateway's slow uplink

Status: fixed.

## How it showed
In a healthy swarm, a router limited what a gateway sent to 250 kbit/s. Of eight uploads of 100 kB at once, seven got 503, after 331 to 405 s. No answer was wrong, but it breaks P28.
With `--max-uploads 2`, and callers that tried again after a 503, all eight were stored in 116 s. Found by a model that tested the gateway, and wrote none of the code.

## Cause
That of B355, whose fix is in `put` alone. The client limits stores by memory and processor, and not by its link.

## Fix
A store that would give up after calls that got no answer, and that has shared the link with another while slots were being sent, waits for a turn and tries once more (`client/upload/uplink.go`).
Turns are taken one at a time. After two in a row have failed the link is not the cause, and those who wait fail at once. A store with a deadline takes its turn at the same point, and then goes on as before.
The count of copies that a store has left (B42) runs on through its turn.

Eight uploads of 100 kB at once, through a gateway that could send 250 kbit/s, with real processes, one run each:

| packets dropped | deadline | before | after |
|---|---|---|---|
| on the way, as by a router | 30 min | 7 failed | all stored, in 475 s |
| on the way | 1 min | 8 failed | all stored, in 384 s |
| by a queue of 8 kB on the gateway's own machine | 30 min | 8 failed | all stored, in 268 s |

Two turns at a time passed the first two cases, and failed all eight uploads in the third.

## Cost
The first tries still waste minutes, so a low `--max-uploads` is the quicker way on such a link. New stores do not wait for those in line, so a link that is given more than it can carry for long still ends in `busy`.
When the fault is the swarm's, stores that were under way together can take three times as long to fail. One in line waits for the whole of those before it, however large. `put` keeps its own second try (B355).

## Tests
`TestStoresAtOnceAllPassOverASlowUplink` and `TestTurnsThatDoNotHelpEndTheLineAndNoLaterOne`, in `client`.

## Attacked
At first only by its author. A model read the change and found no fault, but did not run it.

A model that tested the operator's tools ran it once on real processes, at 250 kbit/s and a deadline of 30 minutes. Nine uploads of 100 kB began at once, two of them of the same file. Two callers hung up, after 100 and 200 s, and two more came at 200 and 300 s.
All nine that waited were stored, the last after 634 s. Each read back right and passed `verify`, the repeated file was counted once, and a lone upload afterwards took 13 s.
