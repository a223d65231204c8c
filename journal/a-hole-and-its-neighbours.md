# A hole and its neighbours

**The problem.** A file that cannot be rebuilt should hold up no other. `drill promises` showed that it did: seeds 442, 450 and 627
broke `repaired`, each in a group with such a file. In the keeper's log of 450, two new hosts in turn are abandoned with
"24576 of 57344 bytes in 6s", and the third comes 34 s after the loss, of a deadline of 30.

Two things were wrong.

- **The rebuild outwaited its keeper.** Most sources say at once that they lack the file. The silent ones and the tricklers were then
  tried one after another, each with a patience that grows with our own queue. Meanwhile nothing arrived, and after a grace of that
  the keeper gave up the whole shelf.
- **The pause between tries belonged to the seat.** Six futile mends of the hole had raised it to a grace. Then the holder left, and
  each try at the real loss waited that long too.

## What we did
| option | |
|---|---|
| a shorter patience for each source | there can be 23 of them in a row. And on a slow link of our own a good source is quiet for as long |
| the keeper tells the rebuilder which files are holes elsewhere | no help the first time, nor when the holes are not yet known |
| **the rebuilder watches the clock that its keeper does** (`gather/vigil.go`) | it bounds the whole wait, however many sources there are |

Only the last was built. When a rebuild has had nothing for an eighth of the grace it asks a spare, at a quarter every source that is
left, and at a half it does without those that are silent. It counts bytes and not whole pieces, as by arithmetic the first 32 KiB
block takes 11 s to come on a storm's full link. A slot given up too soon is a hole, which its holder is soon asked to mend.

A new loss now starts with no pause.

In a test with six silent or trickling sources and a grace of 5 s, a shelf with a hole took 6.1 to 6.8 s before, and now ends inside
the grace. The three seeds then kept every promise, once each. That says little by itself, since a seed fixes the faults and not their
timing. Seeds 2000 to 2008 did too.

**A wrong step.** At first there was no spare: at a quarter it asked everyone. In a storm one helper that died then cost its batch
half as many bytes again.
