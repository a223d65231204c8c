//go:build !linux

package netns

// Enter returns [ErrUnsupported]: only Linux has network namespaces.
func Enter() (*Network, error) { return nil, ErrUnsupported }
