# B5050: after all keepers restart, `status` no longer warns of a host whose program is too old

Status: partly fixed. Effect: requests.

## How it showed
1. A model that tested upgrades on real processes left one host on release ba470c3f. Once its shelves had moved, a restart of the keeper ended the warning, though the host still asked to join.
   `failed-joins` never listed it, nor a new volunteer with an old program (P287, P291).
2. A model that read the units found that `holdfast-host@` stays down after its disk has been away (P102). That was not run.

## Cause
1. Keepers learn versions only by pings, and do not ping a host that is gone and has no seat. An old program's join is refused in `rpc`, before the keeper can note it.
   Since [B3832](b3832-status-forgot-an-old-host.md) another keeper tells one that restarts, but a lone keeper has no other.
2. The unit had `RequiresMountsFor`. systemd does not restart a unit that it has stopped with its mount, or has not started because the mount failed.

## Fix
The unit only wants its mount, and starts after it. As under the plain unit, the host itself refuses to start without its disk, and is started again every five seconds.
`systemd-analyze verify` accepts the unit, but it has not run under systemd.

The first case is open. The keeper should note such refusals among the failed joins, and warn from them.

## Cost
The mount's unit is named after the instance, so one with a dash in its name is not waited for. Its host then exits until the disk is there.
At a host's very first start, only `/etc/fstab` tells it that a disk is missing.

## Tests
`TestNoUnitIsStoppedWithItsDisk` in `e2e`. Expected failure: `TestAKeeperThatRestartsStillTellsOfAHostThatIsTooOld` in `internal/keeper/tests/status`.

## Known issue
Such a host shows only as gone. Its slots have been rebuilt elsewhere, and its own log says that it must be upgraded.
