# B5031: false words on temporary files

Status: fixed.

## How it showed
Two models, one that tested terms and one that worked as a chain's operator, found several untrue answers about temporary files. None lost data.

| answer | cause | fix |
|---|---|---|
| HEAD gave 200 for an object in parts while GET gave 410 | It read only the last part | See [B5020](b5020-an-ended-object-was-still-listed.md) |
| After a file's term, `verify` and `stat --name` called it `unavailable` if anyone had the same bytes for another term | A copy that does not count was taken for a loss | They ask the keepers whether the file's own term is past, and then say `expired` |
| An ended group came back for a term, if one of its hosts returned just after a keeper's restart | A catalog that is not settled cannot tell that it has deleted the record, so it recovers the group | Once it is settled and has never lost a record, `keeper/expiry` takes the new term back. The date must agree, as in [B3630](b3630-a-wrong-date-brings-an-ended-group-back.md) |
| The dashboard called a temporary copy safe | It ignored the term | It says that the copy is temporary, and when it ends |
| `get` of an ended ID said that it was never acknowledged | The message was older than terms | It adds "for good, and no term of it is running" |
| `rm` said that an ended file stays readable, and counts against the quota | Likewise | It says what holds for a temporary file |
| A file that is larger than the whole allowance was told to wait for a day | One message served both cases | It is told to ask the admin |

## Tests
`keeper/tests/terms/words_test.go`, and `TestATemporaryCopyIsNotCalledSafe`.
