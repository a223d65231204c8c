//go:build !linux

package field

import "errors"

func readProcesses() (map[int]process, error) {
	return nil, errors.New("CPU and memory are sampled on Linux only")
}
