# B1447: a host took far more than its `--traffic` could serve

Status: fixed.

## How it showed
Models that tested hosts found it (P96). Hosts that showed room for 20 MB took up to 79 MB from one `put`. And the proofs of 2,000 small files took ten times a budget of 1 GB.

## Cause
The budget only lowered the room that a host reported, and keepers went by its last answer. Proofs were priced by the byte, though they cost by the slot.

## Fix
The host refuses an upload or a new shelf that does not fit (`Host.spend`), and counts 6 MB a month for each slot. It still serves and mends what it holds.

## Cost
A budget of 1 GB holds about 160 slots. The price is that of the default period of proofs. With a shorter one, only the observed pace stops new shelves.

## Tests
`TestAHostRefusesSlotsThatPassItsBudget` in `host`.
