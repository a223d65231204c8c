# B791: a change of keepers that is killed half-way can take effect unrecorded

Status: fixed.

## How it showed
Found by a model that tested the operator's tools, on real processes. `keeper add` and `keeper remove` were each killed just as they renamed `network.toml`, and `keeper members` showed no change. A new host then joined with the folder's invitation.
From then on `keeper announce`, and the same command again, refused and blamed another copy of the folder. After the removal of a member, stores had also stopped. That breaks P76, in two runs of two for each command. No file was harmed.
With no kill, or with the command run again before the invitation was used, all was well. A reader that used the new `reader.toml` did not pass the set on.

## Cause
`publish` in `admin/network.go` writes the invitation before the record, and takes the change not to have happened until the record is there. But the invitation has the newly signed set, and a host brings that to the keepers.
The gap is a few writes long, so the kill had to be aimed.

## Fix
The record is written first, with a note that the other files are older than it (`publish` in `admin/change.go`). The note is removed once they are all written. A command that changes the folder, and finds the note, first writes them again.
So no file has a set that the record lacks. A `keeper add` that is killed before the record leaves only a folder with a key that no set names.

## Tests
`TestAChangeThatIsNotRecordedIsInNoInvitation` in `admin`, and `TestAnyLaterCommandFinishesAChangeOfKeepersThatWasCutOff` in `cli`.
