//go:build !linux

package disk

// Hold returns the path as it is, since only Linux has a path for an open folder.
func Hold(path string) string { return path }
