# B1809: new members that started first began an empty catalog

Status: fixed.

## How it showed
A model that read the guides found that they asked the admin to start the old members first, and that the other order lost the catalog.

## Cause
After a change from one member to three, the two new ones are a majority. They waited 30 s for the third, and then founded a cluster on their empty disks, or on those that they had from an earlier time as members.

## Fix and cost
As for [B1410](b1410-fewer-members-lost-the-catalog.md): they wait for a majority of the old members.

## Tests
`TestNewMembersThatStartFirstWaitForTheCatalog` and `TestMembersThatReturnDoNotGoOnFromTheirOldDisks` in `quorum`. Both lose writes without the fix.
