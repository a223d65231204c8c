# B1526: `rclone sync` from the gateway emptied a folder with a colon in its name

Status: fixed.

## How it showed
A model that tested the fix of B1408 saw it delete those files from a mirror, and exit 0 (P166, P195). Before that fix it had failed with an error.

## Cause
rclone asks for `./FOLDER/`, and then drops each link whose path does not begin so. It does the same with nginx.

## Fix
The links of such a page spell out the path that was asked for, with the dot escaped. An error would have been safe too, but the folder could then not be copied.

## Tests
`TestHostileKeysStayInTheFolderAndAreOnlyTextToABrowser` in `e2e`.
