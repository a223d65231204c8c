# B1449: the shipped nginx settings and image cut off large stores

Status: fixed.

## How it showed
A model that tested the deployment got 504 from nginx for a store of 1,900 MiB. With the image's layout and another user than its own, no body of over 512 KiB could be stored.

## Cause
With its spool full, the gateway reads nothing for longer than nginx's default of a minute. The image's `/tmp` had mode 755.

## Fix
The settings have `proxy_send_timeout 1h`, and `/tmp` has mode 1777.

## Tests
`e2e/deploy_test.go` reads both files, and fails on those of 779d6422. The image's layout was tried in a chroot, and not with a container engine.
