# B791: a change of keepers that is killed half-way can take effect unrecorded

Status: open.

## How it showed
Found by a tester of the operator's tools, on real processes. `keeper add` and `keeper remove` were each killed just as they renamed `network.toml`, and `keeper members` showed no change. A new host then joined with the folder's invitation.
From then on `keeper announce`, and the same command again, refused and blamed another copy of the folder. After the removal of a member, stores had also stopped. That breaks P76, in two runs of two for each command. No file was harmed.
With no kill, or with the command run again before the invitation was used, all was well. A reader that used the new `reader.toml` did not pass the set on.

## Cause
`publish` in `admin/network.go` writes the invitation before the record, and takes the change not to have happened until the record is there. But the invitation has the newly signed set, and a host brings that to the keepers.
The gap is a few writes long, so the kill had to be aimed.

## What was tried
No fix yet. With the record first, the same kill would leave an old invitation and old `keeper.toml` files, so a later command would have to write those again.

## Tests
`TestAChangeThatIsNotRecordedIsInNoInvitation` in `admin` is expected to fail.

## Known issue
If a command that changes the keepers is killed between its last writes, or the last one fails, `invitation.txt` has a set that the folder has no record of. A host that joins with it makes the swarm obey that set.
Later changes are then refused, and if the members differ, stores and repairs stop. No file is harmed. Run the command again before you hand out the invitation. If it refuses, and no other copy of the folder is in use, run
`holdfast keeper announce --overrule` and any steps that it prints.
