# B2681: an ID that was never stored can be `unavailable`, though `status` says that the keepers know of every file

Status: open. Effect: requests.

## How it showed
In [the last check of ba470c3f](../the-last-check.md), on real processes, in 6 of 218 look-ups (P17).

## Cause
`not_found` needs more than `sure` does: `keeper/node/belief.go` lists the steps between them, and a client also wants a second keeper's word.
On fake time it shows just after a keeper's restart, and while the other of two keepers is down. Which of those the check met is not known.

## Tests
Expected failure: `TestAnUnknownIDIsNotFoundWheneverStatusIsSure` in `internal/keeper/tests/recovery`.

## What was considered
Nothing was changed. After a restart of all keepers, or a change of members, the admin's word resumes only after a grace (`WordResumes`), as P278 says. That is also why `not_found` was seen to return about 14 s after a change of members. On real processes it came 8.5 s after `sure` with a grace of 10 s, and 18.7 s after with one of 20 s.
- To say `not_found` as soon as `sure` would give up that grace, in which a host can still show that the witnesses have gone back too ([B55](b55-the-admins-word.md)). It would trade a needless error for a wrong answer.
- To hold `sure` back as long would stop, for five minutes after each restart of a lone keeper, every script that waits for it before a fetch, as the runbook's does.
- With one of two keepers down, the second word is what [B21](b21-second-catalog.md) needs.

## Known issue
The answer is an explicit error about a file that does not exist. Ask again later.
