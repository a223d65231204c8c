//go:build linux || darwin

package bulk

import "golang.org/x/sys/unix"

// folderAttribute returns nothing if the folder lacks the attribute, or its disk has none.
func folderAttribute(dir, name string) []byte {
	value := make([]byte, maxAttribute)
	n, err := unix.Getxattr(dir, name, value)
	if err != nil {
		return nil
	}
	return value[:n]
}

// maxAttribute is the most that Linux allows on any disk.
const maxAttribute = 64 << 10

func setFolderAttribute(dir, name string, value []byte) error {
	if len(value) > maxAttribute {
		return unix.E2BIG
	}
	return unix.Setxattr(dir, name, value, 0)
}
