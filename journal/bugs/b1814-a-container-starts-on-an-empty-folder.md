# B1814: with Docker's `-v`, a host whose disk is missing can start as a new host in an empty folder

Status: open. Effect: requests. Not reproduced.

## How it showed
A model that compared the documents with the promises found it. The guides say to use `--mount`, and P102 has no such condition. No Docker engine was at hand to try it.

## Cause
From reading. Docker makes the missing folder, and a new container has neither the machine's `/etc/fstab` nor the node's record of its disk. A host that is given `--join` takes an empty folder for its first start.
A fix would make a new host in a container only when told to. None has been tried. A keeper needs its settings from the folder, and so does not start.

## Known issue
Give the folder with `--mount`. The missing disk's shelves are not touched.
