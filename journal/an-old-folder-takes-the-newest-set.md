# An old copy of the admin's folder takes the newest set

## The problem
An admin whose laptop has died has a backup, which is usually a few changes behind. Every command refused it, and the only way on was `keeper announce --overrule`, which undid those changes.
Most of the bugs in the admin's tools came from that undoing: [B1401](bugs/b1401-overrule-forgot-a-code.md), [B2300](bugs/b2300-overrule-lost-the-catalog.md), [B2307](bugs/b2307-overrule-brought-back-a-removed-keeper.md),
[B2434](bugs/b2434-a-keeper-that-is-brought-back-stays-stopped.md) and [B2882](bugs/b2882-an-old-folder-whose-code-the-sides-do-not-fit.md). If the copy's keepers were all gone, even that failed ([B2432](bugs/b2432-an-old-folder-knows-no-running-keeper.md)).

## The options
All were weighed by reading. Nothing here is a matter of speed.

| option | why not, or why |
|---|---|
| Always take the newest set, and drop `--overrule` | Sets form no chain, so a higher number does not show that its signer knew of this copy's last change. And with most members dead, nobody can say that a set is the newest |
| Take any newer set that is seen | The first attempt. It would take a set that one stale node had shown, and give unknown keepers the next free folder names. `keeper remove keeper-3` could then remove another keeper than the lost copy's `keeper-3` |
| Put the hash of its forerunner in each set | It would prove descent only across one step, unless nodes kept every set, and released sets have none |
| **Take a set that most of its members confirm, and that undoes nothing of this copy's** | Chosen. `--overrule` stays for the rest, and changes nothing where the set can be taken |

## The rule
Each command first asks the folder's keepers and 16 of its hosts. Hosts are asked even if a keeper answers, since that one may have been removed or put back from a backup. They then get half a second more.
`operator add` does not ask: it signs no set, and must work on a machine with no network.

- A set is not taken if it has a keeper that the copy has removed, honours an invitation that it has revoked, or lacks one of its codes. Any other change that the copy signed and never announced is dropped, as the swarm has dropped it.
- After taking it, the record must describe that very set, field by field. So a setting that is added to sets and forgotten here leads to a refusal, and is not undone.
- A set has no addresses of plain keepers. Those come from the other keepers. If one has never started, the set cannot be taken.
- Commands that only list, or give an order, use the set without saving it. They take no lock, and the folder may be read-only.

Operators and invitations are not in the set, so the copy still lacks the names of those that were made after it.

## The promise
P264 said: "The admin's commands refuse an older copy of the network's folder, unless `--offline` or `--overrule` is given."
It now says: "The admin's commands sign nothing on top of an older set than a keeper, or a host that the folder names, shows them. They take the newest if most of its members confirm it, and otherwise refuse, unless `--overrule` is given. With no answer they need `--offline`."
