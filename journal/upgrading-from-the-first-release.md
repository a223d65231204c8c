# Upgrading from the first release

## The problem
What release 0f04413 stored must open for ever, and only one small shelf and some vectors showed that anything did. Nodes exchanged no version.
Some code let earlier programs take part, and nothing tested it with those programs.

## A network that the release stored
`e2e/testdata/0f04413` has one, of 1 MB. Its tests take 13 s on three cores. They replace the addresses in settings files with free ports, so any number can run at once.
They also passed with every program's clock set 30 years ahead.

Each of these changes was made to the program, one at a time:

| reader removed | result |
|---|---|
| the slot header's opening text; the root's purpose | `inspect` finds bad slots |
| the shelf head's version | the swarm never takes stores |
| the suffix of the trash | the files that need the trash cannot be fetched |
| the invitation's prefix | the new host does not join |
| a setting of `host.toml` | no file can be fetched |
| the log's opening text | **passed at first**, since a host finds its slots by their headers too. A test now spoils a header, and fails with this change |

## Versions
Every request and reply has a `Protocol` header. 0f04413 sends none, and counts as 1. Each program knows only the oldest protocol that it works with, so the later of two decides.

| question | chosen | rejected |
|---|---|---|
| where the number goes | a header, which covers every call | fields in joins and pings, which leave out clients' calls to hosts. ALPN: net/http hangs up on a protocol that it does not know, and a failed handshake carries no message |
| an old server, which checks nothing | the header with the message's length has a new name, so it refuses before it acts | ignoring its reply: an old host would take the pings, never join again, and never be told |
| the refusal's code | `denied` | `unavailable` or `failed`: an old host logs a problem only when its advice changes, so it would show only an earlier "connection refused" |
| what an old peer counts as | silent | a refusal, which might count against it |

The first try checked versions at etcd's client port in one direction. On real processes, a new keeper then took a session in the old members' catalog, and enrolled a host that they could not reach.
Now both ends of that port must agree on a protocol, by ALPN.

## The release on newer data
This was run on real processes, with three keepers and seven hosts: once on the upgraded network above, and once on a new, closed one. The new program stored small files
and files in parts, in sealed groups and in open ones, and was killed. Then 0f04413 ran every node for one to two minutes (the deadline was 30 s), with `purge`, `purge --absent`, `end-wait`, `untrash`, `keeper add` and `dev`.

No file was lost: with the new program back, every list was restored and every slot proved. But it did harm.
- Its keepers skipped etcd's rows for parts, and sealed those groups without them. The new keepers listed them again from the shelves, with all of their hosts running.
- Its `keeper add` signed a set, and it cannot write the fields that it does not know. In a closed network that would let guests into every seat.

So it is now kept out. It locks a file named `lock` before it runs a node or signs a set, and the new program makes that a folder. In the same runs it then exited with
`lock: is a directory`, and no file changed in any folder that the new program had locked or made. An unknown key in `host.toml` would have done as well, but `keeper.toml` is
copied from the admin's folder, and a keeper never writes it.
