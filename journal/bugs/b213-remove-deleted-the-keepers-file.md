# B213: `put --remove` deleted the client's record of the keepers

Status: fixed.

## How it showed
`put --remove` of the folder that held the config stored and deleted `CONFIG.keepers`, and exited 0. The config named one keeper of three. Once that one was stopped, the config and the list
could get nothing back, though the other two ran. That breaks P22. And `CONFIG.roots`, to which every store appends, made the command fail each time.
Found by a model that tested the clients, and wrote none of the code.

## Cause
Only the config itself was passed over.

## Fix
The files that a client keeps beside its config are passed over too (`config.ClientFiles`). The guide now says to keep the `.keepers` file.

## Cost
None.

## Tests
`e2e/testdata/files.txtar`.

## Attacked
A second model named the config by a path with `..`, and put a hard link to it in the folder. The config, the link and `.roots` were left; that swarm had one keeper, and there was no `.keepers` file.
A config that is named through a symbolic link keeps its files beside the link. A `.roots` file beside the link's target is then not in use, and was stored and removed like any other.
