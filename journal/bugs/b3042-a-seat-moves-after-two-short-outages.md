# B3042: in a network with sides, a seat can move after two short outages of many hosts

Status: open. Effect: repair. Not reproduced.

## How it showed
Seed 374 of the simulator broke `not-robbed` (P33) at 7938e426. It does so only in some orders of goroutines: in one of seven at 9b9027f2, which has no standbys, and not in the usual one at 27594a52.
Half of the hosts were away for under two minutes, and three minutes later for under three. One of them then lost two seats, and a guest stood in for one. No slot was lost.

## Cause
Not traced. No keeper logged that the host was gone, or that a shelf was lost or overdue. A rebuild had begun for that seat during the second outage. No test shows it.

## Known issue
After repeated short outages of many hosts at once, an honest host can lose a seat. It keeps the shelf until it has challenged its successor.
