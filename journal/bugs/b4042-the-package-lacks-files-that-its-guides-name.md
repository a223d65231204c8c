# B4042: the Debian package lacked the README, and the alert rules that its guides link to

Status: fixed.

## How it showed
In [a newcomer's week](../a-newcomers-week.md). `/usr/share/doc/holdfast` has the guides, but not the README with its limits and known issues, `dashboard.png`, `deploy/prometheus` or `deploy/nginx`.
The guides link to each, and the runbook is arranged by those alerts.

## Cause
`deploy/debian/build` installed only `docs/*.md` and the changelog.

## Fix
It has those files now, in the same places as the repository has. See `TestTheDebianPackageHasEachUnitAndItsProgram`.
