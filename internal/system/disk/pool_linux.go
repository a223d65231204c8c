package disk

import (
	"os"
	"path/filepath"
	"strings"
)

// poolOf names the pool of a Btrfs subvolume or a ZFS dataset. Each has a device number of its own, but they share their free space.
func poolOf(dir string) string {
	table, _ := os.ReadFile("/proc/self/mountinfo")
	dir, _ = filepath.EvalSymlinks(dir)
	return poolIn(string(table), dir)
}

var mountEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

func poolIn(mountinfo, dir string) (pool string) {
	var nearest string
	for line := range strings.Lines(mountinfo) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(system) < 2 {
			continue
		}
		point := strings.TrimSuffix(mountEscapes.Replace(mount[4]), "/") + "/"
		if !strings.HasPrefix(dir+"/", point) || len(point) < len(nearest) {
			continue
		}
		switch nearest, pool = point, ""; system[0] {
		case "btrfs":
			pool = "btrfs " + mount[2]
		case "zfs":
			pool, _, _ = strings.Cut("zfs "+system[1], "/")
		}
	}
	return pool
}
