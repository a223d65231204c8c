# B171: a host that is slow to answer, or feigns it, is checked late, so its losses are found late

Status: partly fixed. Effect: repair.

## How it showed
On fake time, a host with 600 shelves took two minutes over each challenge. Its shelves were then challenged every 104 minutes, not every 20. It was found by reading, while mending [B36](b36-stallers.md).

## Cause
A host that answers late is sent only a few challenges at a time, since more would make an honest slow link later still (`window` in `judge/schedule.go`). A challenge that has not been sent counts against no seat.

## What was tried
Challenges that had been due for half a grace were sent whatever the window. That mended this case, and failed `TestALinkThatCannotKeepUpStillAnswersForItsFullestShelves`: a link that is a tenth
too slow for its proofs then gets later with every answer, on its way to stalls. The keeper sees the same late answers from both hosts.

A second attempt sent such challenges only while the host's latest answer took at most a quarter longer than its quickest, so that more at once did not seem to slow it. On fake time the longest gap
between challenges fell to 22½ minutes for the host above. But it stayed at 105 minutes for a host that chose its delays to look like a full link, and the slow link's test failed as before. It was not kept.

A third attempt moved, without blame, the shelves that a host could not prove in a period, once it had been behind for an hour. The host above then kept 99 shelves, and the gap fell to under 25 minutes,
but only after one of 76. It was taken out again because it broke P8: an honest host that passed every challenge after 40 s kept only 280 of its 600 shelves.

## Fix
Challenges that have waited for half a grace go outside the window, a little faster than their turns come, and [never faster than the link](b1423-a-restart-robbed-a-slow-host.md).
That stops while an open challenge is two beats older than the quickest answer that had no queue before it, and in a storm. A host that is late by any steady time within the grace now has every shelf challenged within 25 minutes, and keeps them all.

Without that brake, no late host could put off a challenge. But the slow link's test failed again, since a link or disk that is slower than the keeper knows then gets later until it stalls. A host that feigns such a queue looks the same, so that part is left.
Nor did it help to apply the brake only to answers that take over two thirds of a grace. A host that feigned up to four minutes left a shelf unchallenged for 35, and the slow link's test failed.

## Tests
In `judge`, `TestAHostThatAnswersLateCannotPutOffItsOtherChallenges`. `TestAHostThatFeignsAFullLinkCannotPutOffItsOtherChallenges` is an expected failure.

## Known issue
A host with dozens of shelves or more whose answers get later the more it is asked falls behind on its challenges, so a shelf that it has lost or deleted can go unnoticed for several deadlines.
`status` warns that its proofs are overdue, and names it. Have its volunteer give less space, or revoke it. A file stays readable while at most n−k of its hosts fail.
