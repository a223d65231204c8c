# B680: with `--count`, flags that were given on a full disk were lost at the next start

Status: fixed.

## How it showed
Found by a model that tested [B582](b582-no-start-with-new-flags-on-a-full-disk.md)'s fix, on real processes. A folder of two hosts was started with a new `--space` on a full disk. Once there was room, each host saved the new limit.
The next start without flags put the old one back. That lowers a limit that its owner had raised, or goes over one that they had lowered (P53). A single host kept its flags.

## Cause
Only each host tried again to save its settings. The process that runs them tried once to save the folder's, which every start writes over those of its hosts.

## Fix
That process also tries every five seconds (`saveHostLater` in `cli/host.go`).

## Cost
None.

## Tests
`TestAFolderOfHostsSavesItsFlagsOnceItCan` in `e2e` fails without the fix. In the case above the new limit now outlasts the restart.
A second model read the older test that now shares its helpers. It has the same checks.

## Attacked
By a model that did not write it, on real processes. The flags were saved once there was room, and a stop on a full disk did not hang. They were not saved if the stop came while the disk was full, or a second after it had room, as the log warns.
A higher `--count` on a full disk fails with a clear error, and then none of the folder's hosts runs.
