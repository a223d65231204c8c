# The trash, `untrash` and `purge`

- **Problem.** A stolen keeper's key with hosts of its own can still have shelves handed over, so the trash is the last defence. But any new
  write could evict the trash, and no command restored it.
- **Options.** Age the trash by the file's date, by uptime, by one saved counter, or by running time in each file's name. Let any keeper
  restore it, or only the network's key.
- **Choice.** A shelf in the trash keeps its space for a day and lasts a week, by running time. `untrash` and `purge` both need the
  network's key.
- **Figure.** In a test a stolen key sends every shelf of a swarm to the trash. After `keeper remove` and `untrash`, every file is fetched.

## How old is a shelf in the trash?
These were weighed, not measured.

| option | drawback |
|---|---|
| the file's date | a clock that is set forward empties the trash at once |
| time since the start, as before | a host that restarts daily never empties it |
| one saved counter of running time | a counter restored from a later copy ages everything |
| running time, in each file's name | chosen. A rename needs no free space. A crash loses at most a deadline and a grace of age, which only keeps the shelf longer |

A host that is off does not age its trash, so one that was away during an attack still has it. The price is space: a host that returns after
its shelves have moved offers none of their space for a day. A lowered `--space` overrides that first day, but only by as much as the host
was over it when it started. We first took any excess for a lowered limit, which [a keeper can arrange](getting-round-the-hosts-guards.md).

## An attacker must not be able to block `untrash`
An attacker could drop a shelf and then open an empty one of the same name, so that the old one could not be restored. So opening a shelf that
is in the trash brings that one back. A shelf of another index does not block it either: `untrash` is the one exception to a host holding
one shelf of a group.

**Our first `untrash` took any keeper's word,** since it destroys nothing. That was wrong, because of that exception: a key with no hosts
could pass each index through one honest host, bring them all back, and have the rest of the group handed over to it. We found this by
reading, and a test showed that the host obeyed. The order is now signed by the network's key and numbered. It lies in the catalog, and each
ping's answer gives the last number obeyed, so a host that was away gets it on its return.

## Purge
`purge` lets the admin free slots that hosts keep and that no packing list names.

| option | |
|---|---|
| sign "free all that is unlisted in this group" | a keeper decides what is listed, and could replay it after a short list |
| sign one label, and each slot by its root | chosen. A stray shelf still hands over its other slots, and goes to the trash |

Asking the keepers again at `--yes` could free what the admin never saw. So the first run saves what it showed, and `--yes` signs only that.

## When to warn
An attacker gives its orders to hosts, so only hosts can count them. The warning comes when a fifth of all shelves have gone to the trash
within a day. A region that returns after its shelves have moved trashes a twentieth, and destroying every file at 8 of 24 takes 17 shelves
in 24. The fifth is a judgement between those, not a measurement. An attack on a few groups stays below it, and shows as lost slots.
