# B171: a host that answers each challenge late can put off its other challenges for over an hour

Status: limit.

## How it showed
On fake time, a host with 600 shelves took two minutes over each challenge. Its shelves were then challenged every 104 minutes, not every 20. It was found by reading, while mending [B36](b36-stallers.md).

## Cause
A host that answers late is sent only a few challenges at a time, since more would make an honest slow link later still (`window` in `judge/schedule.go`). A challenge that has not been sent counts against no seat.

## What was tried
Challenges that had been due for half a grace were sent whatever the window. That mended this case, and failed `TestALinkThatCannotKeepUpStillAnswersForItsFullestShelves`: a link that is a tenth
too slow for its proofs then gets later with every answer, on its way to stalls. The keeper sees the same late answers from both hosts.

A second attempt sent such challenges only while the host's latest answer took at most a quarter longer than its quickest, so that more at once did not seem to slow it. On fake time the longest gap
between challenges fell to 22½ minutes for the host above. But it stayed at 105 minutes for a host that chose its delays to look like a full link, and the slow link's test failed as before. It was not kept.

## Fix
A host keeps only as many shelves as it can prove in a period (`judge/capacity.go`). The keeper counts its answers while it is behind for three periods in a row. If at that rate a round of its
shelves takes over 27½ minutes, it keeps seven eighths of a period's answers. The other shelves move without blame, as from a host that is short of room, and it gets no new ones until it has answered promptly for a period.

The count starts again in a storm, while the keeper is behind, and while hosts with a third of the keeper's shelves are. So neither load nor a keeper's slow link costs a host its shelves.

| 600 shelves, and each answer takes | shelves kept | longest gap between challenges, until then | afterwards |
|---|---|---|---|
| 25 s | 600 | 25 minutes | the same |
| 2 minutes | 99 | 76 minutes | under 25 |
| 4 minutes | 84 | 78 minutes | under 25 |

## Why it is a limit
An honest host whose link is full for an hour gives the same answers as one that hides a loss. Taking shelves sooner would take them from that host too (P8). So the delay is bounded, but it is longer
than the deadline. A change of the host's keeper starts the count again.

## Tests
`behind_test.go` in `judge`, and `TestShelvesMoveWithoutBlameFromAHostThatCannotProveThemInAPeriod` in `internal/keeper`.

## Known issue
A host with dozens of shelves or more that takes minutes over every challenge falls behind on them, so a shelf that it has lost or deleted can go unnoticed for over an hour.
`status` warns that its proofs are overdue, and names it. After that hour the shelves that it cannot prove in time move to other hosts. A file stays readable while at most n−k of its hosts fail.
