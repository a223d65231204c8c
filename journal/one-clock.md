# One clock in the catalog

## The problem
Hosts' ages and offences went by whichever keeper's wall clock had written them. A clock that was 60 days slow made 16 new hosts count as old ([B2130](bugs/b2130-a-slow-clock-makes-newcomers-old.md)).
A file's term needs a clock too, and there a wrong one would delete data.

## The rule
The catalog has one count, of the time that keepers with a session have watched pass (`catalog/clock.go`). No wall clock goes into it.
A keeper's reading moves on with its steady clock, or up to what another has written, and it writes on condition that nobody has written since.
That is one write in 45 s for all keepers together, and about five more when one starts, and it does not move the catalog's mark, so no host writes to its disk for it.

**The count is never set forward.** It begins at one constant in every new catalog, and goes back with a restore. So a later reading less an earlier one never overstates the time between them,
whichever histories they are from. A count in a record goes back together with the clock, and a record that is recovered is noted anew.

| what could make it fast | what stops it |
|---|---|
| Many keepers | Readings are never added together |
| A paused process, or a suspended machine | A gap between two looks at the steady clock counts for 15 s at most |
| No quorum | At most one step of a minute waits to be written |
| A keeper that has just started reads up to a step behind | `ClockAtMost` adds a step and a lease, for notes that must not end early |
| A false record | One write adds a minute at most, and etcd counts the writes. A keeper keeps its last count, or the one on its disk, and writes over the record |

## What goes by it
Hosts' ages, their offences, the day's tally of bans, and when a host was passed to another keeper. `members/dates.go`, which mended dates in both directions, is gone.

**Losses keep their dates,** and so does the one record of a host's absence (`judge.Absence`). By a clock that stands still with no keeper, a loss would look younger, and a break between two keepers
would look like none, so that a host that had come and gone unseen would lose its seats. That record joins six fields that were saved and resumed apart, and no field could go.

**A lost catalog** finds each host's age as the clock in the hosts' tally, less the reading on its label. The host loses up to a deadline of its age. After a second loss, a host with no label from between the two is a newcomer again.
The clock was meant for the mark. But hosts keep a mark only if its revision is higher, so in an idle network the clock would not reach them, or each raise would cost 40,000 syncs. The tally changes once more in a deadline at most.

**An earlier release's records** are converted as they are read, from the last date that its keepers wrote. We first meant to rewrite them. But a gone host whose record is written during a wait counts as unheard, so a week of departures would have held up every upgrade.

Two promises gained a sentence. Their other words are as they were.
- **P224** (when a host that failed its readers can join again) now ends: Time in which no keeper works does not count.
- **P258** (hosts that are a day old) now ends: Time in which no keeper works does not count, and no date does.

The test of a dismissal's end stopped the keeper for the day. It now leaves the keeper running, and checks the same two moments.

## Options that lost
- **Set the count forward to the highest that hosts have saved.** After a lost catalog the first hosts join, and groups are recovered, before that host is heard. All of them would age by the network's whole life at once.
- **Begin at the date,** so that old records need no change. A catalog that was lost would then begin ahead of its labels, by all the time that keepers had ever been down, or by a wrong clock.
- **Let each keeper add the time since it saw the last write.** That was built first. It loses each write's round trip, and a reading could step back.
- **Bound a record by the wall clock.** A keeper with no battery would set the count back to 1970.

## What is left
A keeper's key can still run the clock by writing once for each minute. It can as well rewrite what is noted, so the bound is for one wild record, and not for a thief.
A keeper that starts on a false record believes it if it is within a minute for each write so far, which at the default deadline is a third more than the true count.

## The simulator
A bubble's times have no monotonic reading, so its patches now add one, and a process can have a date of its own. The fault `keeper-clocks` puts the keepers' dates out by minutes, days or up to 25 years, and changes one every few minutes.
It excuses nothing. Seeds 3530001 to 3530006 passed with it beside lost hosts, a killed keeper and a starver, and 3530011 to 3530019 beside lost and old catalogs, a liar and churn.
No seed draws it yet, and no run lasts a day, so it shows that wrong dates break no promise in two hours, and says little of ages.
