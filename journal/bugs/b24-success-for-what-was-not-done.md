# B24: exit 0, or 200, for what was not done

Status: fixed.

## How it showed, the cause, and the fix
| what happened | now |
|---|---|
| `get --list` exited 0 on a list that records a failed store, or that an interrupted `verify --json` had printed | each such line is a failure, as in `verify` |
| `put` passed over a linked folder with exit 0, so a restore lacked it | a link or a device in a folder is a failure. Pipes and sockets hold no data, and are still passed over |
| `put ../blocks/*` wrote paths that `get --list` refuses | they lose their leading `../`, as with tar |
| one list got a file and a folder of one name | the later is refused, in the same run or a later one with that `--list` |
| a file that is longer than its size says, as in `/proc`, was acknowledged short | a read at the size must find the end |
| the gateway stored a form with its wrapping, a body with `Content-Range` or `Content-Encoding`, and the empty file for a body with no length | 415, 400, 415 and 411 |
| `?format=car` got plain bytes | 400 |
| 64 KiB of zeros in a list made `get` refuse all its lines | they are one bad line |
| `put` of a named pipe obeyed neither `--timeout` nor a signal | it is read as standard input is |
| `get -o /dev/stdout >> FILE` replaced FILE, and `-o` turned a mode of 0600 into 0644 | an open file is appended to, and a replaced file keeps its mode |
| a restore that followed a killed one left `.holdfast-*.part` files | a restore's hidden names are the same in every run, so the next takes them up |
| `blame` in `client/upload/deliver.go` could return nil, which is the acknowledgement, though no path led there | it always returns an error |

## Cost
`put` of a folder with a link exits 1. `put --list` reads the list before it appends. Of two restores of one file into one folder at once, one may fail.
Modes, times and empty folders are still not stored, which `put --help` and the guide now say.

## Tests
`bulk/harm_test.go`, `TestOnlyAWholeFileIsStoredOrServed`, `TestAFileThatIsLongerThanItsSizeIsNotAcknowledgedShort`,
`TestADeliveryThatFailedIsNeverAnAcknowledgement`, and `e2e/testdata/files.txtar`.

## Attacked
A second model found that `get -o` appended to any file whose path began with `/proc/`, with exit 0, and that an interrupted `--replace` of a read-only file left a part that only root could open again.
Both are mended (`bulk/parts_linux_test.go`). The gateway refused bodies and chunks that were cut short.
A third model found that `get -o` still replaced an open file that was named by a link to `/dev/stdout`, or as `/dev/fd//1`. Such a file is now appended to (`TestSaveAppendsToAnOpenFileHoweverItIsNamed`).
