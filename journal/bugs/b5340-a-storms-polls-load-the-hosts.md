# B5340: `drill storm` loads the hosts with its own polls, and counts their lag as heal time

Status: fixed.

## How it showed
A model that traced the storm found it. Heal times were 3 to 9 s later than the last seat by the hosts' own clocks. The polls near the end took up to 6.5 s each.

## Cause
The drill polled with `holdfast stat`. Since 0c74c39d that also asks each of a file's 24 hosts when it last read its slot in full, one file after the other.
So each poll shook hands with every host, and hosts charge such calls to their links.

## Fix
The drill asks the keepers through the Go package, 16 files at once, as it does in the simulator. It uses the command only if that gets no report, as from a build with another protocol.
This changes the measurement and not the product: [the figures](../what-the-storm-had-lost.md) keep the two apart. `stat` itself still makes 24 calls for each file.

## Tests
`TestAPollWaitsForSeveralFilesAtOnce` in `internal/drill/promises`. That no host is called was seen only in the storms.
