package usage

import (
	"path/filepath"
	"runtime"
	"slices"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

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

// addSystemCounters adds what the kernel has counted for this process and its machine, leaving out what it does not say.
func addSystemCounters(line map[string]float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := fs.Stat(); err == nil {
		cpu := stat.CPUTotal
		line["machine_user_s"], line["machine_kernel_s"] = cpu.User+cpu.Nice, cpu.System+cpu.IRQ+cpu.SoftIRQ
		line["machine_idle_s"], line["machine_disk_wait_s"], line["machine_stolen_s"] = cpu.Idle, cpu.Iowait, cpu.Steal
	}
	if whole, err := readMachine(fs); err == nil {
		line["machine_memory_bytes"] = float64(whole.memory)
	}
	if devices, err := fs.NetDev(); err == nil {
		for name, d := range devices {
			line[name+"_in_bytes"], line[name+"_out_bytes"] = float64(d.RxBytes), float64(d.TxBytes)
		}
	}
	self, err := fs.Self()
	if err != nil {
		return
	}
	if stat, err := self.Stat(); err == nil {
		line["cpu_s"] = stat.CPUTime()
	}
	if status, err := self.NewStatus(); err == nil {
		line["anonymous_bytes"], line["mapped_bytes"] = float64(status.RssAnon), float64(status.RssFile)
	}
	if io, err := self.IO(); err == nil {
		line["disk_read_bytes"], line["disk_written_bytes"] = float64(io.ReadBytes), float64(io.WriteBytes)
	}
	if files, err := self.FileDescriptorsLen(); err == nil {
		line["descriptors"] = float64(files)
	}
	if snmp, err := self.Snmp(); err == nil && snmp.ActiveOpens != nil && snmp.PassiveOpens != nil && snmp.RetransSegs != nil {
		line["machine_dials"], line["machine_accepts"], line["machine_resent"] = *snmp.ActiveOpens, *snmp.PassiveOpens, *snmp.RetransSegs
	}
}

// readTotals counts the disk that has moved the most bytes. Its partitions, and what is mapped onto them, would count those again.
func readTotals() (m record.Machine, _ error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return m, err
	}
	whole, err := readMachine(fs)
	if err != nil {
		return m, err
	}
	m.Busy = whole.cpu / float64(runtime.NumCPU())
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return m, err
	}
	disks, err := devices.ProcDiskstats()
	for _, d := range disks {
		const sector = 512
		if bytes := int64(d.ReadSectors+d.WriteSectors) * sector; bytes > m.DiskBytes {
			m.DiskReads, m.DiskWrites, m.DiskBytes = int64(d.ReadIOs), int64(d.WriteIOs), bytes
		}
	}
	return m, err
}
