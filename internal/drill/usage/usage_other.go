//go:build !linux

package usage

import (
	"errors"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

var errNotLinux = errors.New("CPU and memory are sampled on Linux only")

func readProcesses() (map[int]process, error) { return nil, errNotLinux }

func readTotals() (record.Machine, error) { return record.Machine{}, errNotLinux }

func addSystemCounters(map[string]float64) {}
