# Readers' latency in a storm, and where the uploads go

## A question for real machines
On one machine, a hundred hosts share eight cores, round trips are scaled down to 4 ms, and disks are memory. So that storm cannot say what a real delay and a cold disk add to heal time,
nor how much of a slow fetch is a wait for a core. Sixty machines with a host each are the fewest on which 5% is three hosts, and a group's 24 are well under half.
