# B2844: a keeper that is cut off from most hosts believes the liars among the few that it reaches

Status: open. Effect: repair.

## How it showed
Seed 7710174 of the simulator broke `not-robbed` (P33), under one schedule of five. The only keeper was cut off from 11 hosts of 15 for 13 minutes, and rightly doubted itself.
After six minutes two hosts began to lie about their probes. Rebuilds began within seconds, and a grace later three sound hosts were declared gone and lost their seats. No file was at risk.

## Cause
This was inferred from the trace, which does not show the probes, and the test bears it out. A keeper can ask only the hosts that it reaches, here four at most, and goes by the majority of those that answer.
Two liars were enough to confirm the silences, which ends the doubt.

## What is left
A confirmation could be made to need probers with a good part of all seats. But a keeper that has truly lost most of its hosts would then wait out its doubt, so that must be measured first. See also [B1621](b1621-a-host-that-no-keeper-reaches-is-replaced.md).

## An argument for a limit, which fails
Two of the three hosts that the keeper reaches say that the others are dead, and one says that they answer. Either two lie and the keeper is cut off, or one lies and the others are dead.
The keeper sees the same in both. To believe the one would let any liar put off the repair of a large loss by a quarter of an hour (P4), and to believe the two moves sound hosts' seats (P33).
Only a signed answer from the silent host, which a prober could pass on, would tell them apart. That is a new feature.

A model that tried to break this argument, by reading, found a third choice. When the probers disagree, rebuild at once, as for a group at risk, and swap the seat only when the doubt ends, at 21 of the 30 minutes.
The slots then exist (P4), and no seat moves early. It costs trash, and the limit of 64 uncollected rebuilds slows it. That has not been built, and the bug stays open.

## Tests
`TestAKeeperThatIsCutOffFromMostHostsBelievesNoFewLiarsAboutThem` in `internal/keeper/tests/members` is an expected failure. The keeper reaches three of a file's eight holders.
If two of them say that they miss every host, a sound one is gone within three graces, in 30 runs of 30. With no liar it is in none.
The test replaces the seed's saved plan, which showed under only two schedules of sixteen.

## Known issue
While all keepers are cut off from most hosts, a few lying hosts can have the shelves of those hosts moved after five minutes, and not 21. No file is at risk from that.
