# B1042: a host that had just started could free a file's last slots from its trash

Status: fixed.

## How it showed
`TestAFileThatWasStruckOutIsListedAgainFromTheTrash` failed in one run of five, and the file was lost, once hosts began to ask about their trash at a random time in their first grace.

## Cause
A keeper knew that trash had a struck-out file only from an inventory. Asked before it had taken that of a returning host, it said that the week-old shelf was not needed.
The same held for a host that returned after a catalog had been put back from a backup, and for "safe to switch off".

## A first fix, which was not enough
Hosts did not ask in their first grace. But one that was short of room still asked at once, as in 0f04413, and no time is long enough if the keeper cannot call the host back.

## Fix
A keeper now compares such a shelf when it is asked (`recovery.MayHaveLastSlots`), and calls it needed if it cannot. The test asks at both moments, and fails every time without this.

To remember which shelves had been compared would have taken a record that all keepers share. To call all trash of a struck group needed would have kept it for ever.
The cost is that a host which takes seconds to answer keeps such trash, and that a stopped host with some is not told that it is safe.
