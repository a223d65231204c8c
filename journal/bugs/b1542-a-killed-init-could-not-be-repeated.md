# B1542: a killed `init` could not be run again

Status: fixed.

## How it showed
A model that tested the admin's tools killed it midway, twice. The next run refused the folder.

## Cause
`init` replaces no key, and could not tell its own leftovers from somebody's files.

## Fix
It first writes its record as `network.draft`, and renames that once every key is there. A later run removes the files that a draft names. If the record is in place and other files are unwritten, a run with the same arguments finishes them.

## Tests
`TestAnInitThatWasCutOffCanBeRunAgain` in `admin`.
