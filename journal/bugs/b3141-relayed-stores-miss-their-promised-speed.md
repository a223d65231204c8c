# B3141: with Ethernet's packets a relayed store was slower than promised, and 1 Gbit/s gained nothing

Status: partly fixed. Effect: requests. Not reproduced.

## How it showed
P310 says 9.5 MB/s on 100 Mbit/s, which one run with packets of 9,000 bytes had passed. [Three runs with packets of 1,500](../links-old-against-new.md) gave 7.8 to 9.1. On 1 Gbit/s they gave 24 to 28, as sending directly does.

## Cause
On 100 Mbit/s it was mostly the test bed, which had three cores. With six, three runs gave 9.3, 9.7 and 10.4. The slowest was not traced.
On 1 Gbit/s [windows and shared hosts](../where-a-stores-time-goes.md) are the limit. A file of several parts now gets 36 to 50 MB/s, and one of one part [about 35](../a-wider-window.md).

## Tests
None. The miss is a few percent, in one run of three on real links. On fake time, which has no processor and no congestion control, `TestAStoreSendsEachByteOnceAndFillsItsLink` in `internal/client/scatter` passes.

## Known issue
A large store on 100 Mbit/s is now and then a few percent slower than promised, and a file of one part gains nothing from an uplink above 500 Mbit/s.
