# B1408: the gateway said 404 to rclone for a file with a colon in its name

Status: fixed.

## How it showed
A model that tried real clients saw `rclone sync` delete such a file from a mirror, and exit 0. From nginx, rclone copied it.

## Cause
rclone asks for `./FILE` then. The gateway tidies no path, since `./FILE` may be a key of its own.

## Fix
A path that is not found is tried again without its `./` steps. A key that has such a step still wins, so no answer but a 404 has changed.
A key that ends in `/` gave an index in place of its bytes. It is now read with that slash escaped, as `%2F`.

## Tests
`TestHostileKeysStayInTheFolderAndAreOnlyTextToABrowser` in `e2e` fails without the fix.
