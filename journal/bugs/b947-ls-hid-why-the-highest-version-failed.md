# B947: with no keeper, `ls` did not name a highest version that it had found but could not list

Status: fixed.

## How it showed
By reading, while [checking parts, names and lanes](../checking-parts-names-and-lanes.md). If the highest version was damaged, or had a rival, `ls NAME` said only that no keeper answered.
The user learned neither its number nor the rivals' roots, and so could not go on to a version that was readable.

## Fix
The error now includes what the hosts showed. The test is `TestWithNoKeeperLsNamesAHighestVersionThatItCannotList`.
