# B1042: a host that had just started could free a file's last slots from its trash

Status: fixed.

## How it showed
`TestAFileThatWasStruckOutIsListedAgainFromTheTrash` failed in one run of five, and the file was lost. No release had this.

## Cause
To spread their calls, hosts began to ask about their trash at a random time in their first grace, and not at its end. A keeper that had struck a file out, and had yet to take the returning
host's inventory, then said that its week-old shelf was not needed.

## Fix
A host does not ask in its first grace, unless a drop has put it over a lowered limit.

This rests on time, as it did before. It would be surer for a keeper to call a struck group's trash needed until it has compared that very shelf.
