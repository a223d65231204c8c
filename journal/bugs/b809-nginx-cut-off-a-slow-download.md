# B809: a slow download through nginx was cut off

Status: fixed.

## How it showed
A steady reader got a whole file from the gateway, and only part of it through nginx.

## Cause
nginx reads ahead into a file of up to 1 GiB, and then reads nothing until its own reader has emptied that. The gateway ended any download that stood still for a minute.

## Fix
Downloads carry `X-Accel-Buffering: no`, which makes nginx read at the pace of its reader. For other proxies, and for players that pause,
a download may now stand still for an hour while there are turns to spare. Once every turn is taken, the limit is a minute as before.

## Cost
nginx caches only what it buffers. `deploy/nginx/holdfast-gateway.conf` says how to turn that back on.
A paused download keeps its memory, and its place among those that read ahead, for longer.

## Tests
`internal/app/gateway/proxy_test.go`.
