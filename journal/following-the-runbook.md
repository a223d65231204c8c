# Following the runbook

An admin follows the [runbook](../docs/runbook.md) when something has already gone wrong, so each procedure must work as it is written.
A model that tested the admin's tools followed it at 817f5396, on real processes. After each procedure it restarted all keepers, and compared the answers from before and after.
This is what it reported. The model that wrote this entry did not repeat the runs.

## What held
- Backup and restore, a lost catalog and the resume of names, and a keeper's empty, old or damaged disk.
- A change of code, and upgrades from both releases.
- Revoking an operator (with `--names-of`), a keeper or a host.
- `untrash`, ban and unban, `purge` and `purge --absent`, quotas and invitations.

## What held only in ordinary cases
Recovery from a lost admin's folder, and changes between one, three and five members, gave six entries. Each has its present status.

| entry | what it saw |
|---|---|
| [B2430](bugs/b2430-an-idle-front-knew-only-its-first-keeper.md) | Idle fronts and gateways did not learn of added keepers |
| [B2431](bugs/b2431-a-member-that-missed-two-changes.md) | A member that missed a change and its reversal took the catalog back |
| [B2432](bugs/b2432-an-old-folder-knows-no-running-keeper.md) | An old copy of the admin's folder knew no running keeper, and could give no order |
| [B2433](bugs/b2433-status-may-not-name-the-awaited-keeper.md) | `status` did not always name the awaited keeper |
| [B2434](bugs/b2434-a-keeper-that-is-brought-back-stays-stopped.md) | A removed keeper that an overrule brought back needed a restart |
| [B2435](bugs/b2435-the-old-release-refuses-a-changed-folder.md) | Release 0.1.0 could not read the admin's folder after a change of members |

## What was not traced
It also ran three random walks through the procedures under load, with 68 steps in all. In each, `stat` sometimes said `repairing` soon after a restore and restart, though `status` had counted no loss. That passed by itself.

## What was not tried
A rehearsal with a second copy of the keepers, removing shelves by hand, a region's loss, and ["Repair has stalled"](../docs/runbook.md#repair-has-stalled).
