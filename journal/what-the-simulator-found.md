# What the simulator found

The simulator runs the real keepers, hosts and clients at the true deadline, under the faults and the judge of `drill promises`.
On its first day about one seed in eight failed. Each failure was traced to its cause before anything was changed, since the
product, the judge and the simulator can each be wrong. This page has a row for each cause.

A seed replays only on the commit where it was drawn, since a new kind of fault changes every draw.

| what happened | the cause | the mend | what was wrong |
|---|---|---|---|
