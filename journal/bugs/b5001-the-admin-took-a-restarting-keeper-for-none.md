# B5001: the admin's commands took a restarting keeper for none

Status: fixed.

**Found by** `TestThreeMembersBecomeTheOneThatWasAway`, which failed CI. A model that reviewed the design traced it.

**How it showed.** A keeper starts again by itself just after `keeper members`, and refuses connections for a moment. A command that came then said
"no keeper answers" within 30 ms, and advised `--offline`, which turns a safety check off. `keeper announce --overrule` signed nothing, and was then refused.

**Cause.** Four functions asked the keepers, each in its own way. Only the one that B2257 had mended tried again after a refusal, and it ran after the others.

**Fix.** Every check asks through `askEach`, and says how many answers it needs. Until those are in, a call that fails is made again, for up to ten seconds.
A check that needs no answer, as under `--offline`, asks once.

**Cost.** With every keeper stopped, a command takes ten seconds to say so, where it took none.

**Tests.** `TestNoCommandTakesARestartingKeeperForNone` runs six commands against a keeper that hangs up for a second, and `TestOverrulingOutlastsAKeepersRestart` a seventh.
All seven failed without the fix.
