# B1546: `--names-of` with a successor's ID passed on no names

Status: fixed.

## How it showed
A model that tried to break the fix of B1412 replaced a key twice, and gave the second key's ID, as the refusal advised. The command exited 0, and the new key wrote to other names, in 2 runs of 2.

## Cause
Any ID was taken for the owner of its own names.

## Fix
The folder records whose names each key writes to, and follows that. For a successor that 0.1.0 issued, and whose config has left the folder, the admin must still give the OWNER.

## Tests
`TestNamesPassOnFromTheIDOfASuccessor` in `cli`.
