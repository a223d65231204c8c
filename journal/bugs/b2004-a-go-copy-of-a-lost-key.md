# B2004: `Change.From` copied a lost file over a sound key

Status: fixed.

## How it showed
A model that tested names found it on real processes. The copy was acknowledged, and the key could then not be read (P197).

## Cause
Only a change's own content was proved, and a copy takes its content later.

## Fix
The source is proved when the copy is decided, unless it is the content that was proved already.

## Tests
`TestACopyOfALostKeyIsRefused` in `internal/keeper/tests/names`.
