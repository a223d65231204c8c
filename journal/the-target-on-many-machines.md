# The target's counts on many machines

## The questions
One machine of 32 cores holds 40,000 empty hosts, or a made-up catalog of a million groups, but not both, and not 32 keepers of 4 cores beside them. So these were open:

1. Do 40,000 hosts that start at once all join within five minutes, when the keepers have the processors that the target gives them?
2. Does etcd feed 32 mirrors through a lost catalog of 24 million seats, and is it whole again in ten minutes, with no needless move?
3. Does it feed them through 1.2 million moves? Does a keeper stay under 4 GiB while 2,000 hosts freeze?
4. With a keeper dead too, and operators at work, does all heal, with no honest host robbed?

One swarm answers all four: real hosts with 600 small shelves each, whose keepers begin with no catalog (`drill scale pack`).
A thousand such hosts need about four cores, so that takes 40 machines besides the keepers'. A run at an eighth of the size comes first.
