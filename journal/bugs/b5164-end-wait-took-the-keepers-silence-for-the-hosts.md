# B5164: `end-wait` took the keepers' own silence for the hosts'

Status: fixed.

**Found by** a model that tried to break the fix of B5041. The fault was older than that.

**How it showed.** Every host ran throughout. After one keeper's death, or just after a pause, a lost quorum or a cut of the keepers, `end-wait` said that hosts were away, and advised `--yes`. That marked a sound catalog as lost, for good.

**Cause.** A witness counted as away if no keeper had heard it for four beats, whether or not any had asked.

**Fix.** On a catalog that was never lost, `end-wait` waits while enough witnesses are in reach: those that have been silent only briefly, and those that answer when it calls them there and then.
The first half alone did not do, as an outage of over a grace makes every host look long silent.

**Cost.** If the witnesses have truly gone, `end-wait` waits until they have been silent for about a grace.

**Tests.** `TestAShortSilenceOfTheWitnessesEndsNoWait` and `TestWitnessesThatAnswerAgainAreNotGoneWithout`. Both failed without the fix.
