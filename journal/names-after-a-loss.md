# Names: which version is the latest

## The problem
Two writers must lose nothing, a conditional write must have one winner, and no reader may go back. The catalog can be lost, and then
hosts that are away may hold any later version. And hosts keep every slot that they have proved, so a version can be stored, signed and listed without ever having been committed.

## The head
A name's head is one key in etcd, swapped in the transaction that commits a version. It records what the catalog knew of its own losses, and counts only while no
new one has come to light. Reading it takes a quorum and a finished recovery scan. It does not take the answers of two thirds of the hosts, as `not_found` does:
a name would then be unreadable with n − k hosts dead in a small network.

A writer builds on the last head that it knows, and asks only when it is overtaken, or before it reports that a condition failed.

Each of these was taken out once, and a test failed:

| without | what happened |
|---|---|
| a random number in the statement | three writers made the same conditional change, so the same root, and all three won |
| finding out whether an unheard commit won | a writer was told that its own key existed already |
| writers of one number taking turns at the keeper | 18 versions left 20 files: hosts kept two losers for good |
| looking for the version after next, once etcd has restarted | a keeper whose disk had gone back by a moment served an old head. A single lost version is found by its [commit note](commit-notes.md) |

A writer that has overtaken another is told so, and pauses for twice as long as its store took. By argument, the other could otherwise never catch up on a long link. That gain was not measured.

## Two versions with one number
| option | why not |
|---|---|
| reserve each number in etcd at the offer | numbers would have gaps, and with no keeper the highest is found by probing |
| readers take the union | it breaks conditions and deletes |
| **each version names its parent's root** | only a winner is built on, so any successor settles it with no keeper. The highest number needs a [commit note](commit-notes.md) |

## After a loss
The keeper reads every packing list once, and keeps each name's highest number in each group. Probing upwards would stop at the first version whose hosts are away.
It counts a number only after it has read the signature from a host. The statement has the label too, so an operator's names need no list of their own.

A resume does not take the next number. A forgotten version may have that one, and `NAME@N` would then change for whoever had been told of it. It takes the next multiple of 1,000,000 that is
at least 100,000 on. That allows some 4,000 resumes, and a reader with no keeper knows where to probe.

A label that was never used cannot be told from one whose versions are all away. So after a loss a new name, too, must be begun by `name resume`. That is a nuisance, for good.
Beginning it by itself would say `not_found` of acknowledged paths, with nobody's consent.

## Passing names to a new key
The network's key signs "this key may write to that owner's names", and each of the successor's versions carries that signature. We first planned a grant for
each name, with the number at which the old key ends. But a reader with no keeper may never see that grant, and revocation already stops the old key at the keepers.
A revoked key decides no number: see [B902](bugs/b902-a-revoked-key-and-hostile-hosts.md).

## In the simulator
The faults `name-writers`, `name-keepers` and `name-catalog-lost` race two machines and kill them, and the judge's rule `names` checks what is read.
Seeds 1 to 16 with all three passed, and so did the first 40 seeds that draw one among their other faults, with 956 writes acknowledged and 298 races lost. They found no bug.
