//go:build !linux

package usage

import "errors"

func readProcesses() (map[int]process, error) {
	return nil, errors.New("CPU and memory are sampled on Linux only")
}

func addSystemCounters(map[string]float64) {}
