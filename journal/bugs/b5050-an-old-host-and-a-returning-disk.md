# B5050: after all keepers restart, `status` no longer warns of a host whose program is too old

Status: fixed.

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

A keeper's server now tells it of each join that it refuses as too old (`NoteTooOld` in `keeper/members`). The host is listed among the failed joins, even if it has never joined.
If it is enrolled, its own keeper pings it again, so `status` warns for as long as it runs.

## Cost
The mount's unit is named after the instance, so one with a dash in its name is not waited for. Its host then exits until the disk is there.
At a host's very first start, only `/etc/fstab` tells it that a disk is missing.

## Tests
`TestNoUnitIsStoppedWithItsDisk` in `e2e`, and `TestAKeeperThatRestartsStillTellsOfAHostThatIsTooOld` in `internal/keeper/tests/status`.
In one rerun on real processes, with a host of ba470c3f and a lone keeper, `status` warned and `failed-joins` listed the host.
