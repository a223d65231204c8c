# B808: a long chain of certificates made one connection hold 2.6 MiB

Status: fixed.

## How it showed
A connection with 1,142 certificates held 2,634 KiB of a server's heap, and one with a single certificate 19 KiB. A hundred would break P52. A host could do the same to whoever called it.

## Cause
We looked only at the first certificate, and TLS kept them all. It also gathers a handshake message of up to 256 KiB before it parses any of it, and does so after the handshake too.

## Fix
Both ends of a connection, and etcd's two ports, accept one certificate of at most 2 KiB (`rpc.CheckChain`). A peer may send 24 KiB of a handshake.
A server keeps to that limit afterwards, for all but keepers: it hangs up once 24 KiB have arrived and none has come out of TLS (`rpc/socket.go`).

## Cost
None was measured. etcd's ports still have no limit on the number of handshakes, each of which may last 5 s.

## Tests
`TestNeitherEndKeepsAChainOfCertificates` and `TestAServerDoesNotWaitForTheEndOfALongHandshake` in `rpc`, and `TestEtcdKeepsNoChainOfCertificates` in `catalog/quorum`.
