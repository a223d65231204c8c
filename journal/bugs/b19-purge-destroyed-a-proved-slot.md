# B19: a purge destroyed a proved slot that overlapped a forged one

Status: fixed.

## How it showed
An operator stored a file whose bytes held a whole forged slot. A page of the host's log of places was lost, and a keeper's key began an upload
at the forged slot's place. The host then reported that place as unlisted, and the admin's purge freed it, in the middle of the true slot.

## Cause
The host believed any place that held a whole slot, and never asked whether that lay inside another. Anyone could write a header.

## Fix
A slot's header has a tag that only its host can make, so a forged slot is no slot. Before a host writes or frees anything it checks its
log against the tagged headers (`shelf/scan.go`). [docs/format.md](../../docs/format.md) has the format.

Two narrower cases remain in [the threat model](../attacks-and-defences.md): a slot that has lost both its header and its place in the log, and a forger who has the host's own key.

## Cost
The header's format changed. Under another key a folder has no slots that could be proved, so its host does not start.

## Tests
`shelf`: `TestAPurgeOfASlotForgedInsideAProvedOneFreesNothing` tells this story, and `TestAWholeForgedSlotCoversNoTrueOne` the one with the forged slot outside.

## Attacked
A second model took out the tags, the scan, and the rule that only zeros are written over. Other tests fail without either of the first two, and the test of this story fails once all three are gone.
