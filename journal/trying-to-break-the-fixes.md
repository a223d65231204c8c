# Trying to break the fixes

A second model, which wrote none of this code, tried the fixes of wrong answers on real processes. Swarms had 6 to 12 hosts at 2 of 6, on three busy cores. Its scripts kept the true bytes and the times of faults. Each row is one or two runs.

## What broke
| | |
|---|---|
| [B3260](bugs/b3260-an-unmarked-retry-was-dated-late.md) | Debian's aws-cli does not mark retries, so its sync kept old bytes. Fixed |
| [B3262](bugs/b3262-a-bound-on-proofs-spanned-a-time-with-no-keeper.md) | `proved_after` was too late after a downtime with wrong clocks. Fixed |
| [B3261](bugs/b3261-names-of-refuses-a-granted-operators-name.md) | `--names-of` refuses the name of an operator that made its own key. Open |
| [B3250](bugs/b3250-a-retried-upload-is-dated-late.md)'s remainder | A rewrite between aws-cli's opening a file and signing is missed too. Only an earlier date for every write would help, which is B2740's choice |

## What held
| | tried | seen |
|---|---|---|
| B840 | False copies of 1 byte to 9 MB. `get`, `stat`, `verify`, the gateway, every way of storing, S3 in parts, and no keeper | None was taken for the file. Each store left the true one |
| B175 | Losses before and during a downtime of the keepers, also with wrong clocks | `status` warned within two seconds of their start |
| B2641 | Keepers and five of six hosts rolled back, with and without `--restored`, then `end-wait` and a restart | All seven files with one slot stayed counted or warned of, and none was `not_found` |
| B18, B2133 | 18,000 dates from `stat`, across downtimes, destroyed slots and a restore | None was false with right clocks. With wrong ones, a host whose clock jumps forward gives a full read as older than it is, by design |
| B902 | A revocation before and after a restore, read with and without keepers. No host was hostile | The true files, or "in doubt". The revoked key wrote nothing |
| B2571 | Outages, pauses, no quorum, damaged and old disks, restored and emptied keepers | No alarm with up to 154 shelves in the trash |
| B2251 | An upgrade from ba470c3f, restarts, and jumps of years | The count followed the firewall's, but for 1.7 MB that a kill lost. Under jumps it only rose |
| Held S3 parts | 300 MB, ten uploads at once, 240 Completes of 3 MB at once, and a front killed between parts and in a Complete | The right bytes and ID, or an error and the old object. At most 318 MiB of memory |
| Keys in a tar | At four places around a part's boundary, with all, some and no parts held | Refused, and on no disk. A harmless marker there was found on two |
| A full `TMPDIR` | Before, among the parts, and at the Complete | An error, or the right bytes with no ID |
| A slow Complete | Hosts paused for 80 s, then resumed, or killed after the early 200. aws-cli 1.45 and 2.9, also through nginx, and rclone through nginx | None timed out, and each failure exited 1 |
| Own keys, the observer | Wrong IDs and grants, a second quota, a revocation. `observer.pem` as the network's key and as an operator's | Each was refused. The observer could list, and no command let it store or change |

Three messages could be better. A part that is refused before its body is read, as after a restart, reaches aws-cli as a closed connection. aws-cli 2.9 calls an error after the early 200 "Unknown".
After a restore and a revocation, `ls` says that a version can be read as `NAME@N`, and only that read's error gives the root that is needed.

## Coverage
The tests of quotas and of a slow Complete had all moved to `--hold-mib=0`. `TestLimits/held_parts_over_quota` and `TestASlowCompleteOfHeldPartsReportsItsFailureAndKeepsThem` now cover the default.
