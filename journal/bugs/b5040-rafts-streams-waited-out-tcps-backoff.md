# B5040: raft's streams waited out TCP's backoff, so two sound keepers had no quorum

Status: fixed.

**Found by** a model that tested the core, with packets dropped between real processes.

**How it showed.** A follower was cut off for 30 s, and came back. `status` was sure, and had no warning. The leader was then killed, and the other two elected nobody for 20 s.
After a cut of 60 s it was over a minute.

**Cause.** Raft's connections had no timeout at either end, and carried nothing until the kernel sent again, which can take two minutes.
Etcd gives its own listener a timeout, but Holdfast has another listener. On the dialling side etcd 3.7.4 sets its timeouts in `Transport.Dial`, and has already set `DialContext`, which Go prefers.
A member with no vote was warned of only after a grace, and two followers that could not hear each other never were.

**Fix.** See `quorum/links.go`.
- A connection that etcd dials, for a stream or a post, ends once no byte has moved for five seconds. So does a write on one that it has accepted.
- Etcd has no setting for its dialler, so two unexported fields are replaced through `reflect`, before etcd starts. A limit on the accepting side alone would not do:
  the dialler only reads from a stream, and would learn of its end from TCP's keepalive, up to 30 s later.
- Each member notes when each other's stream last brought a byte, and gossips whom it has not heard for ten seconds. `status` warns of those.

**The other long-lived connections,** read against their libraries:

| connection | what ends it |
|---|---|
| a keeper's gRPC client of etcd | `clientConn.watch` hangs up after an election's time. The server's side ends by TCP's keepalive, and holds up no other |
| a lease's renewal, passed on to the leader | its call's context, which closes the connection. The peer port now also closes one that is idle |
| a copy of the database | its stall timer |
| `rpc`, also through a relay | each call's context, which closes the connection. An idle one has no bytes to send again. The server has `stallTimeout` |
| the gateway, the S3 front and the metrics | their own idle limits |

**Cost.** A member that is paused or starved for five seconds has its streams made again, which takes a handshake each.

**Tests.** `TestAMemberThatWasCutOffCatchesUpOverNewConnections`, `TestMembersSayWhomTheirEtcdHasNotHeard`, and `TestStatusWarnsOfAMemberThatRaftHasNotHeard` in `e2e`.

## A lead
The limit on a stall also covers a snapshot, for which etcd itself sets none. A member that had missed 6,000 stores, on a link of 512 kbit/s, was not ready after 134 s, with the fix or without it. Nobody has confirmed that a snapshot was sent in those runs.
