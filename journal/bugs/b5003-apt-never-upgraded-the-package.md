# B5003: `apt install` of a later package left the old programs, and exited 0

Status: fixed.

## How it showed
A model that used the Debian package for a week found it, and so did one that read the code. Given a later commit's package, apt said "already the newest version (0.1.0)".
The second model also read that a node which restarts itself runs whatever file is installed, and so stamps its folder ahead of the agreed time.

## Cause
The package's version was the constant `client.Release`, which many commits share. A restart ran `os.Executable()`, which is a path.

## Fix
The release is 0.2.0, and the package's version adds the commit's time and hash, as in `0.2.0+20270110134400.g5cc89b1e`. A tree with no history uses the date of its files.

On Linux a keeper that restarts itself, and the hosts of a `--count`, run `/proc/self/exe`, and keep their name and arguments. A reboot, or a restart by systemd, still runs the new program, and so does any restart on another system.

## Tests
`TestALaterCommitsPackageHasAHigherVersion`, `TestAHostOfACountComesBackAsTheProgramThatWasStarted` and `TestAMemberIsBackInTheQuorumOnceItsDiskHasRoomAgain`, all in `e2e`.
The last two failed without the fix of the restart.
