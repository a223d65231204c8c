# B1436: one flipped bit kept a lone keeper from starting etcd

Status: fixed.

## How it showed
A model that tested the keepers flipped a bit of etcd's `storageVersion`, and the keeper never became ready. It also found that 32 of 35 flips in the revisions under which etcd files its keys went unnoticed.

## Cause
The catalog's checksums cover keys and values, and nothing else in the database.

## Fix
A founding writes both of etcd's versions anew, so that damage costs nothing. A database counts as damaged if its revisions are out of order, or one differs from the copy inside its value.
A deletion has no such copy, so a flip in its revision is noticed only if it changes the order, which is what decides the latest version.

A model that tried to break that fix flipped a key's length or position, and every founding then failed as it copied the database. Such a key, or one that runs past its page, now counts as damage.

## Tests
`TestADatabaseThatPassesItsCheckCanFoundACluster` in `quorum`. The case `a rotten version` of `TestALoneMemberStartsWhateverIsLeftOfItsDisk`, and `TestAFlippedBitInARevisionIsDamage`, in `quorum`. The finder's script now holds.
