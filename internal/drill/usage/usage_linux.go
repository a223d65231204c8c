package usage

import (
	"path/filepath"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// readProcesses returns the processes of holdfast and drill by their numbers,
// and the whole machine as number zero.
func readProcesses() (map[int]process, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	all, err := fs.AllProcs()
	if err != nil {
		return nil, err
	}
	processes := map[int]process{}
	for _, p := range all {
		argv, _ := p.CmdLine() // A process that has just ended has no role.
		if role := roleOf(argv); role != "" {
			stat, errStat := p.Stat()
			status, errStatus := p.NewStatus()
			if errStat == nil && errStatus == nil {
				processes[p.PID] = process{role, stat.CPUTime(), int64(status.RssAnon)}
			}
		}
	}
	processes[0], err = readMachine(fs)
	return processes, err
}

func roleOf(argv []string) string {
	if len(argv) < 3 {
		return ""
	}
	switch program := filepath.Base(argv[0]); {
	case program == "drill" && argv[1] == "storm":
		return argv[2]
	case program != "holdfast":
		return ""
	case slices.Contains(argv, "--count"):
		return "fleet"
	}
	return argv[1]
}

func readMachine(fs procfs.FS) (process, error) {
	stat, err := fs.Stat()
	if err != nil {
		return process{}, err
	}
	cpu := stat.CPUTotal
	machine := process{role: record.WholeMachine, cpu: cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ}
	memory, err := fs.Meminfo()
	if err == nil && memory.MemTotalBytes != nil && memory.MemAvailableBytes != nil {
		machine.memory = int64(*memory.MemTotalBytes - *memory.MemAvailableBytes)
	}
	return machine, err
}
