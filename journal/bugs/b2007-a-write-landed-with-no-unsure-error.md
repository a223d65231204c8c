# B2007: a write that timed out could land with no `UnsureError`

Status: fixed.

## How it showed
A model that tested names found it on real processes. Of 90 failed writes that landed under faults, 35 had none.

## Cause
A caller that gave up before its batch did was not told the batch's version.

## Fix
Each write notes the version that it is decided for, before it is asked whether it is still wanted.

## Tests
`TestAWriteThatIsGivenUpNamesTheVersionThatMayHaveIt` in `internal/keeper/tests/names`.
