# The target's storm

## The problem
`drill storm --true-weight` puts the target's bytes on each link, and little else about it is like the target. Its files are small, and its slow hosts know that they are slow.
A proof and a probe have the same size on any link, so they take a quarter of its uploads, and about 1% of the target's.

## The drill
`drill storm --target` has 100 hosts on 4 Mbit/s and a deadline of a minute. Three files in four are small, and 95% of the bytes are in files of 8 to 16 MiB.
One host lies, and five have a fifth of the link that they were told of. Round trips take 2 ms, which is 60 ms scaled with the deadline.
The periods of proofs and probes are set so that they take the target's share of a link. That needed one new setting, the hidden `--probe-period`.
