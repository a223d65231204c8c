# B1814: with Docker's `-v`, a host whose disk was missing could start as a new host in an empty folder

Status: fixed.

## How it showed
A model that compared the documents with the promises found it. The guides said to use `--mount`, and P102 has no such condition.

## Cause
From reading. Docker makes the missing folder, and a new container has neither the machine's `/etc/fstab` nor the node's record of its disk. A host that was given `--join` took the empty folder for its first start.

## Fix
What Docker makes is always empty. The image sets `HOLDFAST_EMPTY_DIR=refuse`, under which no host is made in an empty folder, or below one (`cli/folder.go`). A keeper needs its settings from the folder, and never started.

## Cost
A new host's volume needs some file in it, such as the invitation.

## Tests
`TestTheImageMakesNoHostInAnEmptyVolume` in `app/cli`, with the Dockerfile's environment. No Docker engine was at hand.
