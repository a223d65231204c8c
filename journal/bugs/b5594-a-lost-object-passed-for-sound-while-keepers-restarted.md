# B5594: a plain `rclone move` deletes the last copy of a lost object while keepers call it unavailable, as after their restart

Status: open. Effect: loss.

## How it showed
A model that tested the clients killed three of a group's four hosts, and moved the last copies in again while three keepers were restarted in turn. In 3 of 4 runs rclone stored nothing for some files, deleted them and exited 0 (P671).

## Cause
[B5125](b5125-rclone-takes-a-lost-object-for-its-file.md)'s fix acts only on the state `lost`. For a grace after a restart, keepers call such a file `unavailable` now and then. So they do for the first grace after a loss. The front takes that, and no answer at all, for a sound object.

## What to do
Use `rclone copy`, and delete a file only after `rclone check --download`.

## A fix that was undone
rclone was shown an object as it is only if the keepers had just said that every piece could be read. The script then held in 3 of 3 runs.
But any passing outage now made a sound object differ from its file, and rclone [destroyed up-to-date mirrors and deleted new objects](b5700-false-dates-made-rclone-destroy-sound-data.md). That is far commoner than this bug. The code is in [the patch](../unmerged/b5700-attempt.patch).

## Not tried
Keepers could keep across a restart that a host was given up. Or a front could remember `lost` until it hears that the file can be read, though that helps only a front that has asked before. Neither covers the first grace.

## Tests
`testCopyOfLostObject` in `s3/cmd/holdfast-s3` has an expected failure. It checks the answer in the first grace, and restarts no keeper.
