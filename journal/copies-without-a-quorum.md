# Copies without a quorum

## Problem
Only a write to the catalog gives a seat, so nothing was repaired while most members were down ([B51](bugs/b51-nothing-without-keepers.md)). A rebuild destroys nothing, and needs no seat.
But a keeper without a quorum may only be cut off. It would then see a large loss, and fill the room that the true quorum needs.

## Decision
The hosts can tell the two cases apart. A keeper with a session sends each of its hosts news every ten beats, and a host now says in its ping's reply when it has had none for a grace.
A keeper with no session pings all hosts once a grace, and acts only if those with half of the shelves say so, and know of no later catalog (`keeper/stopgap`).

It then orders a copy of each shelf whose holder has missed two surveys or failed a challenge, and challenges it. Copies are sources for later copies. They get no seat, and take at most a quarter of any host's free room.
The draw of a host depends on the shelf alone, so keepers that cannot talk to each other mostly order the same copy. Once there is a quorum, the copies are strays, from which repair already reads.

## What was tried
| attempt | result |
|---|---|
| Take a quorum for absent if a sample of hosts show the same mark in two surveys. That needed nothing new of hosts | Wrong. At a deadline of 20 s a working keeper's mark stood still for eight surveys, and a cut-off keeper ordered a copy |
| Test for that by looking for the copy at the end | The test passed with the check taken out, since the working keeper had dropped the copy within three seconds. It now looks at every beat |

Running the planner of `repair` without a session was not built. Its view of hosts comes from heartbeats and gossip that are shared out by session, and each of its moves ends in a write.

## Cost
About 300 lines. Hosts of 0.1.0 do not say when they lack news, so no copies are made until most are upgraded. A keeper that restarts forgets its copies and its count of room, and orders them again.
If silent hosts come back, the copies wait in the trash like any stray. It was never run at the target's size.
