package disk

import "testing"

// B5592.
func TestSubvolumesAndDatasetsShareTheirPool(t *testing.T) {
	const table = `20 1 0:31 /@ / rw - btrfs /dev/sda2 rw,subvol=/@
21 20 0:31 /@home /home rw shared:1 - btrfs /dev/sda2 rw,subvol=/@home
22 20 0:40 / /my\040tank/a rw - zfs tank/a rw
23 20 0:41 / /my\040tank/b rw - zfs tank/b rw
24 21 8:17 / /home/disk rw - ext4 /dev/sdb1 rw
`
	for dir, want := range map[string]string{
		"/": "btrfs 0:31", "/srv/subvolume": "btrfs 0:31", "/home/disk2": "btrfs 0:31", "/my tank/a": "zfs tank", "/my tank/b": "zfs tank", "/home/disk": "",
	} {
		if got := poolIn(table, dir); got != want {
			t.Errorf("%s is in %q, not %q", dir, got, want)
		}
	}
}
