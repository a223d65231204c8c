# B1054: slow joins made stores wait half a minute for a silent host

Status: fixed.

## How it showed
By reading, and then on fake time. Eight hosts with no room joined over slow paths, another host went silent, and the next store took 30 seconds where it takes half of one.

## Cause
A keeper [waits for a host's ping](../stores-pass-over-silent-hosts.md) for ten usual round trips, and meanwhile opens no other shared group. The usual one comes from its last 32, and each call back to a joining host adds two.
So any stranger could set it.

## Fix
A keeper waits three seconds at most.

## Tests
`TestSlowJoinsDoNotLengthenAStoresWaitForASilentHost` in `internal/keeper/tests/store` fails without the fix.
