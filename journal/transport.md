# The transport: HTTP/1.1 over mutual TLS, with our own pool of connections

- **Problem.** Every call goes to or from a stranger, over a connection that may be dead.
- **Options.** HTTP/1.1, HTTP/2 or gRPC. For the client, Go's `http.Transport` or our own pool.
- **Choice.** HTTP/1.1, with net/http's server. Our own client runs one call at a time on each connection, on the caller's goroutine.
- **Figure.** 1.8 CPU-s/GB and 79 µs a call, against 2.8 and 117 for gRPC.

## The problem
Every proof, heartbeat and slot crosses `internal/rpc`, to and from strangers. Benchmarks of libraries before the project had
already favoured HTTP/1.1 over mutual TLS: 1.8 CPU-s/GB and 79 µs a call, against 2.8 and 117 for gRPC, and 4.6 and 146
for HTTP/2. What was left to decide was how to hold connections that may be dead, and peers that may be hostile.

## Choices
**The server is net/http's; the client is our own pool over `http.ReadResponse`.** `http.Transport` was ruled out by its
contract, not by a measurement. It keeps two goroutines for each idle connection, and a keeper has thousands. It may go on
reading a request's body after the call has returned, which forbids reusing the buffers of a slot. And it retries a
body only if that can be rewound, which an encoder's output cannot.

**A stale connection must never cost an upload.** The first write to a closed socket succeeds, so a client learns of its
peer's restart only when the body is partly gone. A request of up to 60 KiB is therefore read first and sent in one piece,
which can be sent again. A longer one waits for `100 Continue` before its body is touched. That costs large slots one
round trip, and small ones none.

**A full server closes an old connection to admit a new one.** Refusing the newcomer would let 4,096 idle sockets lock the keepers out,
since nobody knows who is calling until the handshake is over. So a newcomer displaces the stalest connection of the address that has the
most, and a connection that has shown a keeper's key is exempt. A flood of handshakes can still use up the processor. Messages over 64 KiB
from or to anyone but a keeper share one budget of 256 MiB.

## Tried and dropped: one system call a chunk
TLS writes each 16 KiB record with a call of its own, and half of a transfer's time was in the kernel, so I expected much
from gathering the records of a 64 KiB chunk into one write. Client and server together, on loopback, 4 cores of a busy
machine, median (range) of 6 alternating runs of the benchmarks in `internal/rpc/bench_test.go`:

| | as it is | records gathered |
|---|---|---|
| download, CPU-s/GB | 1.33 (1.32–1.40) | 1.24 (1.16–1.27) |
| upload, CPU-s/GB | 1.39 (1.35–1.49) | 1.44 (1.34–1.45) |
| call with an 8 KiB reply, CPU µs | 130 (120–137) | 131 (114–141) |

Seven percent one way and nothing the other did not pay for a lock and a second buffer under TLS. The change came back later, when a whole
swarm of processes showed a gain of a tenth on large stores: see [where the processor goes](where-the-processor-goes.md).

## What loopback hid
The tests passed, and a first try on three network namespaces with named keepers failed. Debian gives a machine's own name
the address 127.0.1.1, so hosts beside a keeper advertised loopback: that keeper could call them back, and nobody else
could. With that fixed, the same hosts still counted as two machines, one for each address that they called from, so
`status` allowed 6 slots a machine where three machines need 8. Both now have tests.
