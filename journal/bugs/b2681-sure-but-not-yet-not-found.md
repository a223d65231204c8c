# B2681: an ID that was never stored can be `unavailable`, though `status` says that the keepers know of every file

Status: open. Effect: requests.

## How it showed
In [the last check of ba470c3f](../the-last-check.md), on real processes, in 6 of 218 look-ups (P17).

## Cause
`not_found` needs more than `sure` does: `keeper/node/belief.go` lists the steps between them, and a client also wants a second keeper's word.
On fake time it shows just after a keeper's restart, and while the other of two keepers is down. Which of those the check met is not known.

## Tests
Expected failure: `TestAnUnknownIDIsNotFoundWheneverStatusIsSure` in `internal/keeper/tests/recovery`.

## Known issue
The answer is an explicit error about a file that does not exist. Ask again later.
