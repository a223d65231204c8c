# B621: the check judged the wrong try of a store

Status: fixed.

## How it showed
A model that tested the hosts and keepers ran `hosts` with seed 81003, and `check/judge.py` said that P11 and P30 were broken. The file was repaired, and read back with all 12 slots proved.

## Cause
Two tries of one store reached all n hosts, and the second was acknowledged. The hosts freed the first at the seal, just after a fault had erased one slot of the second. The judge took any try that reached n hosts for acknowledged.

It also left out a slot that a host already had from another try. Here it counted ten slots of the second try, and so judged no removal from it: it passed a loss that was planted there.

## Fix
Such slots count for both tries. A try that reached n hosts may go only if it was never repaired and ends with fewer than k slots, while another, which had reached all its hosts by the acknowledgement, ends with all n (`given_up`).
That is read from the disks alone.

## Cost
None. The false alarm can still come if the acknowledged try is not whole when the run ends.

## Tests
The record of 81003 now keeps every promise. Eight altered copies of it break P30: the second try loses a slot, for good, for a while, or on a host that had it of both; only one host frees the first try; the first had been repaired;
the second had not reached all its hosts; it is never repaired; both go. The old judge missed the first two. No other record was judged again.

## Attacked
A second model, which wrote none of it, found the false alarm real, and planted three more losses in that record. The new judge passed them all, and the old one failed the first two:
- A host that had a slot of both tries drops the acknowledged one first, and then frees the other. The judge now remembers each group that a slot has left.
- Both tries were acknowledged, to two stores at once. Now neither may go.
- The later try is freed, and the earlier kept with its hole. Now a try may not go if some host had the other one first.

All eleven altered copies now break P30, and the record itself still keeps every promise.

A third model checked that tightening. It only adds conditions, so it is at least as strict as the first fix, and the eleven copies still fail. Five more altered copies fail too, two of them for losses that the judge at 3a3fd73 missed.
That model found one case in which the judge was less strict than at 3a3fd73: the two tries share no host, the earlier loses a slot by a fault, and the later is freed whole.
Now the try that stays must also have begun after the one that goes. That only adds a condition. All seventeen altered copies fail, and the record itself passes.
