# B1818: a private invitation was accepted as an argument

Status: fixed.

## How it showed
A model that reviewed the known limits read it in the code. Other users of a machine can see a command's arguments for as long as the host runs, and only the guide warned of it.

## Fix
`--join` takes a private invitation only as a file.

## Tests
`TestAPrivateInvitationIsRefusedAsAnArgument` in `cli`.
