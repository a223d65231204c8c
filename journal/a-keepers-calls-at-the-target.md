# A keeper's calls and writes at the target

## The questions
[The first runs of 40,000 hosts](the-target-on-many-machines.md) left faults that one machine cannot show at their true size. After the changes below, the same swarm is run again, to ask:

1. Is a lost catalog whole in ten minutes, if claims are written slowly while they flood in?
2. With the budget of calls in parts, does every shelf heal, and does no slow host lose a seat or a ping, even with 16 keepers?
3. Do `status`, stores and fetches hold up meanwhile?
