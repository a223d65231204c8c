# Shorter proofs, and no weaker

## The problem
At the target, proofs took 3,057 bytes and 2.15 seeks a slot. That is 30 Gbit/s into the keepers, and 64 seeks a second on each volunteer's disk. Parts add 9% more slots, and the lane code makes each 28% longer.

## What each change gained
The figures come from `TestWhatAProofCostsAtTheTarget`, under the old code so that they compare with 0f04413.

| change | bytes | seeks |
|---|---|---|
| 0f04413 | 3,057 | 2.15 |
| read a slot's head, outboards and cells in the order of the disk; files in parts | | 1.59 |
| the tree's cell goes only with the other slots' roots, the two roots are not sent, and cells share their nodes; files in parts | 2,717 | |
| all of that, under the lane code | **2,777** | **1.64** |

By arithmetic, the tree's cell was worth about 200 of those bytes, the roots 56, and shared nodes 56 or more. The bar was 2,750, which the lane code's longer paths miss by 1%.

Every cell of the body that was asked for still is. An honest host makes and checks the whole proof before it abridges it, so it finds rot as often as before.
A liar's spoiled tree is now sampled in one challenge of eight, as its other slots' roots always were, and each head lies on all n hosts.

## What lost
| option | gain | why not |
|---|---|---|
| send one cell of the two, or only a cell's tail | to a third of the bytes | a liar could hide a contiguous half, or the start of every cell |
| a third form, with shared nodes in the eighth challenge too | 27 bytes, by arithmetic | another format on the wire, for 1% |
| sample the packing list only in that challenge | 15 bytes | weaker |
| stored answers: a keeper reads small slots once, and works out a month of seeds and digests | up to 87% of slots need 32 bytes a shelf | new secret state for 24 million shelves, which a restart must not lose. Not built |

Two cells are 2,048 of the bytes, so the aim of half cannot be met while both are sent.

## The processor
We hoped for 1.2 times as many proofs in a CPU-second, and got 0.99: medians of 49,500 against 50,000, in three alternating runs of `drill scale proofs`. Its files have 1 MiB, so their trees are tiny and little was saved.

| of the keeper's processor, in both versions | |
|---|---|
| checking proofs, of which hashing is two thirds | 30% |
| system calls | 20% |
| scheduling, and growing goroutines' stacks | 13% |
| allocating and collecting | 8% |
| pings and inventories | 8% |
| decrypting | 5% |

Hashing cells of different slots side by side would need assembly of our own, as the library's takes only neighbouring cells, and could save a fifth at most.
It is not the bottleneck: a keeper's gigabit carries 45,000 proofs a second, which take one of its four cores.

## After a restart
A keeper that has restarted knows no roots, so its first period takes 1.37 times the bytes. If all restart together, their links need a few minutes more than the period.
That wait is in the keeper's own queue, and a host's clock starts only when its challenge leaves it. The 2,048 that may be open are three seconds of a gigabit.
