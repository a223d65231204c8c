package overlay

// forReplay leaves nothing to chance, to the real clock or to the collector.
var forReplay = []edit{
	// Goroutines run one at a time, in an order drawn from the seed.
	after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {\n", "\tif seededHold(gp) {\n\t\treturn\n\t}\n"),
	after("runtime/proc.go", "func schedule() {\n", "\tseededSchedule()\n"),
	replace("runtime/coro.go", "\tgogo(&gnext.sched)\n", "\tseededSwitch(gnext)\n\tgogo(&gnext.sched)\n"),

	// A lock that is held across a call would stop the bubble's clock, and
	// whether a lock changes hands would depend on the real one.
	after("runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n",
		"\twaitReasonSyncMutexLock: true,\n\twaitReasonSyncRWMutexRLock: true,\n\twaitReasonSyncRWMutexLock: true,\n"),
	replace("internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"),

	// A process may have a wrong date. So the bubble's times get a monotonic reading, and all others lose theirs.
	replace("runtime/time.go", "\t\treturn sec, nsec, 0\n", "\t\treturn sec + seededDateError(), nsec, bubble.now\n"),
	replace("time/time.go", "\tif mono == 0 {\n", "\tif !runtimeIsBubbled() {\n"),
	replace("time/time.go", "\tmono -= startNano\n", ""),

	// Randomness.
	replace("runtime/rand.go", "\tglobalRand.state.Init(*seed)\n", "\t*seed = [32]byte{1}\n\tglobalRand.state.Init(*seed)\n"),
	after("runtime/rand.go", "func rand() uint64 {\n", "\treturn seededMapRand()\n"),
	replace("runtime/select.go", "cheaprandn(uint32(norder + 1))", "seededRandn(uint32(norder + 1))"),
	replace("runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(seededRand())"),
	replace("math/rand/v2/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededRand\n"),
	replace("math/rand/rand.go", "runtime_rand runtime.rand\n", "runtime_rand runtime.seededRand\n"),

	// The collector empties no pool, and starts no cleanup or finalizer. Those run
	// outside the bubble, and one that was preempted with a lock would stall a node.
	replace("sync/pool.go", "\truntime_registerPoolCleanup(poolCleanup)\n", ""),
	after("runtime/mcleanup.go", "cleanup func(S), arg S) Cleanup {\n", "\treturn Cleanup{}\n"),
	after("runtime/mfinal.go", "func SetFinalizer(obj any, finalizer any) {\n", "\treturn\n"),

	// A select takes its channels, and starts their timers, by age and not by address.
	after("runtime/chan.go", "\tlock mutex\n", "\tborn uintptr\n"),
	after("runtime/chan.go", "\tc.dataqsiz = uint(size)\n", "\tseeded.channels++\n\tc.born = seeded.channels\n"),
	replace("runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.born"),

	// No map's order depends on an address. Keys that collide cannot be split between tables.
	hashIn("map.go", 5), hashIn("runtime.go", 3), hashIn("runtime_fast32.go", 4), hashIn("runtime_fast64.go", 4), hashIn("table.go", 4),
	replace("internal/runtime/maps/table.go", "const maxTableCapacity = 1024", "const maxTableCapacity = 1 << 13"),
	after("internal/runtime/maps/map.go", "func (m *Map) installTableSplit(old, left, right *table) {\n",
		"\tif left.used == 0 || right.used == 0 {\n\t\tfatal(\"a map has too many keys that differ only in an address for the simulator\")\n\t}\n"),
}

func hashIn(file string, times int) edit {
	return edit{"internal/runtime/maps/" + file, "typ.Hasher(", "hashOf(typ, ", times}
}

// forSpeed changes no result: a seed has the same checksum without these.
var forSpeed = []edit{
	// A signature is verified once, and a key exchange is worked out once for both ends.
	replace("crypto/ed25519/ed25519.go", "VerifyWithOptions(publicKey, message, sig, &Options{Hash: crypto.Hash(0)}) == nil", "verifyOnce(publicKey, message, sig)"),
	{"crypto/ed25519/ed25519.go", "ed25519.Sign(k, message)", "signAndNote(k, message)", 2},
	replace("crypto/ecdh/x25519.go", "\tx25519Basepoint := [32]byte{9}\n\tx25519ScalarMult(publicKey, key, x25519Basepoint[:])\n", "\tderivePublic(publicKey, key)\n"),
	replace("crypto/ecdh/x25519.go", "x25519ScalarMult(out, local.privateKey, remote.publicKey)", "deriveSecret(out, local, remote)"),
	{"crypto/internal/fips140/edwards25519/scalarmult.go", "basepointTable[i/2].SelectInto(", "basepointTable[i/2].lookUp(", 2},

	// With one P, and preemption only at calls, a free lock needs no atomic instruction.
	replace("internal/sync/mutex.go", "if atomic.CompareAndSwapInt32(&m.state, 0, mutexLocked) {\n", "if m.state == 0 {\n\t\tm.state = mutexLocked\n"),
	replace("internal/sync/mutex.go", "new := atomic.AddInt32(&m.state, -mutexLocked)\n", "m.state -= mutexLocked\n\tnew := m.state\n"),
	replace("sync/rwmutex.go", "rw.readerCount.Add(1)", "addPlainly(&rw.readerCount, 1)"),
	replace("sync/rwmutex.go", "rw.readerCount.Add(-1)", "addPlainly(&rw.readerCount, -1)"),
	after("runtime/lock_spinbit.go", "func lock2(l *mutex) {\n", "\tif seededLock(l, 1) {\n\t\treturn\n\t}\n"),
	after("runtime/lock_spinbit.go", "func unlock2(l *mutex) {\n", "\tif seededLock(l, -1) {\n\t\treturn\n\t}\n"),

	// Few stacks have to grow, and the heap is in huge pages, which it never gives back.
	replace("runtime/stack.go", "var startingStackSize uint32 = fixedStack", "var startingStackSize uint32 = 16 << 10"),
	replace("runtime/mem_linux.go", "\tif debug.disablethp != 0 {\n", "\tif sysHugePageOS(v, n); debug.disablethp != 0 {\n"),
	after("runtime/mgcscavenge.go", "shouldStop func() bool, force bool) uintptr {\n", "\treturn 0\n"),
}
