# B3972: a lost catalog forgets that a host is mostly down, so its slots are repaired late

Status: open. Effect: repair.

## How it showed
Two seeds of the simulator broke `repaired` (P4). The files stayed readable.
- 9100173 at 9bc13c75, by 72 s. Under restarts of the keepers a mostly-down host was gone only after 21 minutes. A minute later the catalog was lost, and the next verdict took 16 more. A forger then held the move up.
- 9300733 at 5007672d, by nine minutes. Five hosts had been mostly down for 15 minutes when the keepers went back to a backup. The verdicts came 16 minutes later. By then a copy of the keepers ran, and its marks began one scan after another.

## Cause
From the traces. A host's downtime is kept only in the catalog, and takes about a quarter of an hour to add up. So that is paid twice, and the deadline has no room for any other delay.

## What was tried
On fake time, with no other fault, a mostly-down host was replaced within 15 minutes. With the catalog lost after ten, that took up to 30, which is just within the deadline.

## Tests
`TestAMostlyDownHostIsReplacedInTimeThoughTheCatalogIsLost` in `internal/keeper/tests/repair` is expected to fail. Its host answers for 25 s in every five minutes, and was looked at once in each. It had lost its seat after 20 minutes with no other fault, 35 with one lost catalog, and 44 with two, which the test has.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds. The bug stays open, since it names a possible fix, though that is a new feature.

After the loss, the only running machine that knows of the downtime is the host itself, whose word cannot count. The keeper sees the same from a host that has been mostly down for an hour, and from a sound one that has had a few short outages just now, as many do around a keeper's disaster.
To judge the first sooner would take the seats of the second (P8). So the time must be measured again, unless witnesses keep each host's downtime, as they do operators' quotas.
That is a new signed record, for up to 40,000 hosts, that changes every minute. With one loss and no other fault the repair is still in time.

## Known issue
After a lost or restored catalog, the slots of a host that answers only now and then can be repaired late. It can be read from whenever it is up.
