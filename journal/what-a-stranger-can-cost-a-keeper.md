# Bounding what a stranger can cost a keeper

- **Problem.** A keeper calls every host that joins, and used to wait for as long as the host liked. A hundred keys that stalled their pings
  took it from 0.1 to 2.8 GiB, and 250 ran it out of descriptors.
- **Options.** Limit each kind of call; refuse calls past a total; or end the calls of whichever peer holds the most.
- **Choice.** The last, in one budget with a part reserved for hosts that have seats. Joins are limited too.
- **Figure.** The hundred keys now take a keeper to 181 MiB.

## Figures
One run of each, on `holdfast dev` with 48 honest hosts and four cores that other runs shared. The figures from before are a reviewing model's.

| attack | before | after |
|---|---|---|
| 100 keys stop one byte short of a 1 MiB answer to every other ping, for six minutes | 2.8 GiB | 181 MiB at most |
| 2,000 keys do so, for 100 s | not run | 292 MiB, 1,731 files |
| 250 keys send nothing, at a limit of 4,000 files | a panic in four minutes | 1,122 files at most in five; stores and fetches work |
| one address enrols keys | 53,283 in 92 s; 1.9 GiB; stores five times slower | 1,228 in 60 s; 81 MiB; stores no slower |
| 20,000 addresses do, for 60 s | not run | 20,000 keys; 538 MiB; stores no slower |
| one key deletes its shelves, and joins on 64 connections | 4 of 7 seats still lost after a deadline | 12 joins got through; all 9 seats had moved in 10 s |
| joins name four addresses, to see what is there | the keeper's own error for each | the same error for all, which reveals nothing |

## The budget for calls (`internal/rpc`)
- **A limit for each kind of call** would need one more with every new call. The budget is in the client, so no call can miss it.
- **Refusing past a total** lets those who fill it keep it. It also makes an outage worse: pings of 2,500 hosts behind a dead link would
  leave no room to ping the others.
- **Ending the oldest call** would first end the challenge of a slow, honest host, which may take a whole grace.
- **Ending the oldest call of whoever has most call-seconds.** Chosen. No call is ended in its first beat, so under an honest overload calls only
  wait. Large replies are charged by the length that they declare, before any of it is read.

Keys with no seat share a fifth of the calls, by the machine that is called, and cannot touch the rest.

## Four pings, not two
A keeper keeps up to four pings open to a silent host. The oldest must stay open, as the host may only be slow. With only two, the other
would be ended after two beats, and a slow host whose oldest ping went over a cut connection would never be heard. Three recent ones give it
six beats.

## Joins
A limit on the rate of joins alone bounds nothing, as a flood need only last longer. So the hosts that have no seat are limited too. A
single limit would let one address shut everyone out, so past the limit each address may still have one such host. The limit cannot be low:
all 40,000 hosts have no seat when a network begins, or its catalog is lost.

Refusing private addresses outright would break `dev`, the tests and every private network. A keeper instead dials no address that is more
private (loopback, then private, then public) than the caller's own. That is checked on the socket, after a name has been resolved.

A move used to depend on its old holder's whole record, which the holder could change at will by joining again, and so make the move fail.
etcd compares whole keys, so the standing now has a key of its own.

## Left open
- An inventory counts against the budget while it is read, and not while it is worked through. Sixty-four at once, of 131,072 shelves each,
  are bounded, but we did not measure them.
- Strangers can crowd out each other, so under a flood an honest newcomer may look silent, or be told to join later.
- The budget has not been run with 40,000 hosts.
