# B29: one of two admin commands was undone, and `dev` took over a real network

Status: fixed.

## How it showed
Of two `keeper remove` at once, both exited 0, and one of the keepers was still in the set. `dev --dir .`, where `init --dir network` had been run,
rewrote that network's settings and signed a set with its key. Once that set was announced, every store failed.

## Cause
Nothing locked the network's folder between the reading of its record and the writing. `dev` resumed any network that it found.

## Fix
The commands that write to the folder lock it first (`changeNetwork` in `cli/keys.go`), and so does `dev`. Those that only give an order, such as `unban`,
`revoke` and `end-wait`, take no lock, so they work while another command waits. `dev.toml` records the ID of the network that `dev` made, and `dev` refuses any other.

## Cost
The second of two such commands waits two seconds, and then fails. `dev` does not resume a swarm that an earlier version made.

## Tests
`TestCommandsThatChangeANetworksFolderLockIt` and `TestDevRefusesANetworkThatItDidNotMake`.

## Attacked
A second model ran two `init`s at once, `dev` over another network's host, and `operator add` onto files that exist. Nothing was replaced, and the tests fail without the fixes.
