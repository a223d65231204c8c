# B1811: an early copy of the network's folder founded a second catalog with no question

Status: fixed.

## How it showed
A model that read the guides found that they asked the admin to remove `unfounded` from every copy of the folder. If one still had it, `end-wait` on empty keepers that no old host had reached founded a catalog that denied stored files.

## Cause
That file was taken for proof that the network is new, however old it was.

## Fix
The file has its date. After a day, or with no date, `end-wait` founds only with `--new`. `--yes` then goes on as after a lost catalog.
A copy that is used within that first day still founds: nothing can tell it from the original.

## Cost
An admin who takes over a day to gather hosts must add `--new`.

## Tests
`TestAnEarlyCopyOfTheFolderAsksBeforeItFoundsACatalog` in `cli`.
