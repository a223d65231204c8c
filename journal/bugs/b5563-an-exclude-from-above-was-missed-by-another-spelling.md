# B5563: `put` can publish a folder that `--exclude` names from above its source, if the pattern has a wildcard before a link

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested the clients ran `put --exclude /disk/node/config link`, where the link led to `/disk/node`. It exited 0, and anyone could read `config` (P550). So it was with `.` as the source, and with the link in the pattern.

## Cause
Such a pattern was compared only with the source as it was typed.

## Fix
It is also compared with the source's whole path, before and after its links are followed. And as much of the pattern's start as is on the disk is followed too.
The cost is that more patterns are refused which were not meant so. The error gives the form to write.
A second model found the same for a folder that is itself an argument, as with `link/*`, and that is compared in the same ways. A pattern that begins with `*/` is compared only with what was typed.

## Tests
`TestAPatternFromAboveIsKnownHoweverTheSourceIsSpelled` in `internal/app/bulk`.
Its last case is the expected failure.

## Known issue
A pattern with a wildcard before a link, such as `/srv/*/config` where `/srv/node` leads to the source, leaves nothing out, and is not refused. Write patterns from the source down, as `/config`, and look at `--dry-run` first.
