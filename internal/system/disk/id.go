package disk

import (
	"hash/crc32"
	"os"
)

// ID names the file system, or the pool of them, that a folder lies on, until the machine restarts. Programs on one machine agree on it, and those on
// two seldom do. It is never zero.
func ID(dir string) uint32 {
	machine, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // Clones of a system have one name, and containers on it do not.
	if err != nil {
		name, _ := os.Hostname()
		machine = []byte(name)
	}
	return max(1, crc32.ChecksumIEEE(append(machine, deviceOf(dir)...)))
}
