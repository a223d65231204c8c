#!/bin/sh
# Runs holdfast on the cores in $NODE_CPUS. A drill that shares full cores with its nodes times its own wait for them, so give it others:
#
#	NODE_CPUS=0-7 taskset -c 8-11 bin/drill peak --cases flood --holdfast cmd/drill/pinned.sh
exec taskset -c "${NODE_CPUS:?name the cores of the nodes, as in 0-7}" "${HOLDFAST:-$(dirname "$0")/../../bin/holdfast}" "$@"
