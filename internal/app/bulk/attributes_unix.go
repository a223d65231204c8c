//go:build linux || darwin

package bulk

import "golang.org/x/sys/unix"

// attribute returns nothing if a file lacks the attribute, or its disk has none, or it has over limit bytes.
func attribute(path, name string, limit int) []byte {
	value := make([]byte, limit)
	n, err := unix.Getxattr(path, name, value)
	if err != nil {
		return nil
	}
	return value[:n]
}

func setAttribute(path, name string, value []byte) error {
	if len(value) > maxAttribute {
		return unix.E2BIG
	}
	return unix.Setxattr(path, name, value, 0)
}
