// Package rig runs real keepers, hosts and clients inside a test's process, and has the faults and
// checks that the packages beside it share. Start at [Swarm]. A helper that only one package needs stays there.
// To test one service without the others, use package keepertest.
package rig

import (
	"flag"
	"runtime"
	"strconv"
	"testing"
)

// RunOnFakeTime runs a package's tests, none of which may start a swarm on the real clock.
// They keep every core busy and cannot tell if they are starved. As go test runs
// many packages at once, they give way to the tests that can tell.
func RunOnFakeTime(m *testing.M) {
	onlyFakeTime = true
	lowerPriority()
	flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), swarmsAtOnce))) // The command line overrules it.
	m.Run()
}

// A swarm takes about 100 MB, and a dozen packages may run at once.
const swarmsAtOnce = 8

var onlyFakeTime bool
