# An empty reserve for repairs

- **Problem.** The room for repairs was a tenth of what is held, and it could all be old trash. Trash gives way only on the keepers' word, so a keeper's restart or death stopped repair ([B5011](bugs/b5011-old-trash-stopped-repair.md)). And a tenth was too little for homes' outages ([B490](bugs/b490-outages-of-over-a-grace-fill-the-hosts-with-trash.md)).
- **Options.** Release trash on less evidence; let young trash give way; keep the reserve empty, and make it larger.
- **Choice.** Each host keeps 0.7 of what it holds empty, from the first store. Rebuilds may take that, and stores may not.
- **Figure.** A network whose disks are its limit holds 59% of their space, where it held 91%.

## The rule
- The reserve is 0.6 for outages, and twice a storm or twice the fullest host's share of the seats (`forecast.Reserve`). With n hosts or fewer it is zero, as before, since no shelf has anywhere to go.
- It is less, down to a tenth, while the n fullest hosts have nearly all seats ([B5101](bugs/b5101-a-host-that-joined-stopped-all-stores.md)). An outage or a restart does not lower it ([B5100](bugs/b5100-stores-took-the-reserve-in-an-outage.md)).
- A host refuses an upload that would leave less than its reserve empty. It first removes trash that is past its day, if the keepers release it. A keeper draws a host only if it would have the reserve for the new bytes too (`Room.ForStores`).
- Once in a grace a host removes such trash until its reserve is empty again, whether or not anything is stored. So the room that rebuilds have taken comes back while the keepers are well, and is there when they are not, for about a day of outages. Trash that a short group could use stays.
- Rebuilds fill some hosts, and others come back from an outage with no seat and all trash. So each invited host also empties its part of what the full ones lack, by its share of the free bytes of the swarm or of its side (`Room.ExtraOn`).
- Trash goes only when it could before: after its day, and on the word of the keepers.

## How large
`drill model --hosts 1000 --groups 4000 --keepers 1 --outages home --days 6 --first-storm 5.5 --space S`, one run for each row. Hosts hold 24 GB on average, and the model stores nothing more, as in a swarm that was full before its first outage.

| space, times what is held | seed | longest repair before the storm, in deadlines | the storm's share of the shelves | its heal time, in deadlines |
|---|---|---|---|---|
| 1.45 | random | 2.76 | 5.6% | over 2.11, when the run was stopped |
| 1.6 | 151548675 | 0.87 | 7.0% | 1.13 |
| 1.65 | 1; 2 | 0.74; 0.64 | 7.0%; 7.4% | 1.41; 1.46 |
| **1.7** | 1; 2 | 0.67; 0.63 | 5.4%; 7.7% | 0.42; 1.98 |
| 1.75 | 1; 2 | 0.70; 0.52 | 5.1%; 6.1% | 0.33; 0.29 |
| 2 | 143959670 | 0.33 | 6.5% | 0.27 |

A wrong guess: we first kept 0.35 for outages, since that is a day's trash. The first row shows that it is too little. Hosts that are away have some of the room, and so do hosts that have a seat in the group.

At 1.7 the outages heal in time, and so did the one storm of about 5%. **A storm of 7% or more on top of those outages is late.** It still healed. A swarm whose outages go on while it fills stops sooner, at 1.7 and its day's trash, which is about 2.07.

## What we did not build
| | why not |
|---|---|
| Take the only member's word while the plain keeper is down | A thief with that key, who also silences the other keeper, could then have the last copy of a slot removed. A host cannot tell that from a keeper's death. The reserve needs no word until outages have used it up |
| Release all old trash while keepers wait for hosts | An absent host may show that the catalog has gone back. They release only that of an indexed group which is whole on hosts that have all been heard |
| Let young trash give way to a lost slot | That day is what saves files from a stolen key (P31, P71) |
| Count the last day's trash towards the reserve for outages | Homes would then need 1.7 and not 2.07. But the count is the hosts' own word, and a keeper's fault during outages would find half of the room |
| Size it by the outages that a swarm has had | That was the old rule. It does not help a swarm that is full before its first outage |

## Costs
- 35% less is stored where disks are the limit. Seven equal hosts at 2 of 4 hold 53% of their space, where they held 78%. The target is limited by its links and its disks' speed, so each of its hosts needs 328 GB for its 193, and no file fewer is admitted.
- A swarm that is fuller than that at the upgrade takes no stores until it has more space. Its repairs go on.
- Standbys give way sooner. `plan` adds the reserve to the space that it asks of a host, which makes 3.65 times what it holds under homes' outages.
- A host whose trash is near its reserve asks the keepers once in a grace, as one that was nearly full did.
