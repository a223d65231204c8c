# B5046: a backup of the admin's folder could sign nothing while a keeper that was added later was down

Status: fixed.

**Found by** a model that tested the admin's tools.

**How it showed.**
1. All three members confirmed the newest set. Yet from the backup, `keeper remove` of a dead plain keeper exited 2, saying that it "has not started". So did every command that signs.
   The only way that was offered was `--overrule`, which made a removed keeper a keeper again.
2. A backup from before the second invitation made a third, and did not ask about sides.

**Cause.**
1. A set had only the members' addresses. The backup took the others from the keepers, which list only those that run.
2. The check counted only the folder's own invitations.

**Fix.**
1. A set has every keeper's address (B5042). One that an earlier release signed does not, so the backup needs that keeper to run until the next set.
2. `invitation add` and `invitation hosts` also count the invitations of the keepers' hosts, as `invitation list` does. One that has no host yet is known only to the copy that made it.

`groups_exposed` is still counted only where sides are signed or awaited, and is 0 in a network with none.

**Cost.** `invitation add` fetches the list of hosts, if a keeper runs.

**Tests.** `TestAnOlderCopyRemovesALaterKeeperThatIsDown` and `TestAnOlderCopyCountsTheInvitationsThatOnlyTheKeepersKnow`.
