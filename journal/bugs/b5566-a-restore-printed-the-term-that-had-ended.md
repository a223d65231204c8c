# B5566: `get --json --list` printed the first term of a file that its list had under two

Status: fixed.

## How it showed
A model that tested the clients left it as a lead. What `get` prints serves as a list, and then had the term that had ended.

## Cause
Of several lines for one path and content ID, the first was kept.

## Fix
A later line replaces a temporary one, unless it ends sooner.

## Tests
`TestAFileThatIsListedUnderTwoTermsIsRestoredUnderTheOneThatLasts` in `internal/app/bulk`.
