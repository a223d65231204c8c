# A file that cannot be rebuilt must not delay the rest of its shelf

- **Problem.** A rebuild waited so long for one unrecoverable file that the keeper abandoned the whole shelf, and the repair missed its deadline.
- **Options.** Shorten each source's timeout; tell the rebuilder which files to skip; or limit the whole time without progress.
- **Choice.** After half a grace without progress, the rebuilder leaves that file as a hole and finishes the shelf.
- **Figure.** In a test with a grace of 5 s, such a shelf took 6.1 to 6.8 s. It now finishes within the grace.

## The problem
A file that cannot be rebuilt should hold up no other. `drill promises` showed that it did: seeds 442, 450 and 627
broke `repaired`, each in a group with such a file. In the keeper's log of 450, two new hosts in turn are abandoned with
"24576 of 57344 bytes in 6s", and the third comes 34 s after the loss, of a deadline of 30.

Two things were wrong.

- **The rebuilder waited longer than its keeper would.** Most sources say at once that they lack the file. The sources that were silent or
  trickling were then tried one after another, each with a timeout that grows with the rebuilder's own queue. Meanwhile nothing arrived,
  and after a grace of that the keeper gave up the whole shelf.
- **The back-off between attempts was kept for each seat.** Six futile attempts to repair the hole in place had raised it to a grace. Then
  the holder left, and each attempt to replace the lost shelf waited that long too.

## What we did
| option | |
|---|---|
| a shorter timeout for each source | there can be 23 of them in a row. And when the rebuilder's own link is slow, a good source is quiet for as long |
| the keeper tells the rebuilder which files are holes elsewhere | no help the first time, nor when the holes are not yet known |
| **the rebuilder times its own lack of progress, as its keeper does** (package `gather`) | it bounds the whole wait, however many sources there are |

Only the last was built. When a rebuild has received nothing for an eighth of the grace it asks a spare source, at a quarter every source that is
left, and at a half it does without those that are silent. It counts bytes and not whole pieces, as by arithmetic the first 32 KiB
block takes 11 s to come on a storm's full link. A slot given up too soon is a hole, which the keeper soon asks the holder to repair in place.

A new loss now starts with no back-off.

In a test with six silent or trickling sources and a grace of 5 s, a shelf with a hole took 6.1 to 6.8 s before, and now ends inside
the grace. The three seeds then kept every promise, once each. That says little by itself, since a seed fixes the faults and not their
timing. Seeds 2000 to 2008 also kept every promise.

**A wrong step.** At first no spare was asked: at a quarter of the grace the rebuilder asked every source. In a storm one helper that died
then cost its batch half as many bytes again.
