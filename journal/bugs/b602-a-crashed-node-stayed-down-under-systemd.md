# B602: under its systemd unit, a node that crashed was never started again

Status: fixed.

## How it showed
Found by a model that tested the operator's tools. A keeper whose database could not be paged in, and a keeper and a host that met one read error on their settings, all exited with status 2, and ran well when started again.
The units did not restart a node after status 2 (P9, P76). The statuses were measured; systemd itself was not run.

## Cause
Status 2 was taken to mean a bad flag. Go's runtime also exits with it, and so does the program for any error in reading its settings.

## Fix
The units restart a node whatever its status.

## Cost
A node with a bad flag is started again every five seconds, and logs its error each time. Units that are already installed must be copied again.

## Tests
`TestAUnitStartsItsNodeAgainWhateverItsExitStatus` in `e2e` reads the units, and fails without the fix. No test runs them under systemd.

## Attacked
A model that did not write it read the units, and `systemd-analyze verify` found no fault in their settings. They were not run under systemd.

A model that tested the operator's tools then ran the three units under systemd 252, with only their log and their limit on open files overridden. Each node got SIGQUIT, SIGKILL and SIGABRT twice, under stores and fetches, in each of two runs.
SIGQUIT and SIGABRT end it with status 2. Every node was started again each time, and no file was lost. Stores, repair, `host status` and `host leave` worked within the units' restrictions.
