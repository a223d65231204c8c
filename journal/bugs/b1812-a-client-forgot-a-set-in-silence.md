# B1812: a client that could not save a newer set did not say so

Status: fixed.

## How it showed
A model that reviewed the known limits read it in the code. With a read-only config, each run began again with the old keepers and invitations.

## Fix
`status` warns of it. A store already asked a keeper for the newest set first, and had a second member confirm the copy where there is one.

## Tests
`TestAClientWarnsOfANewSetThatItCannotSave` in `client`.
