package swarm

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// tiedToParent uses SIGTERM, so that dev can take its nodes with it. The child
// has a process group of its own, which leaves Ctrl-C to the drill.
func tiedToParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setpgid: true}
}

func stat(pid int) procfs.ProcStat {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}
	}
	s, _ := proc.Stat()
	return s
}

// isZombie reports whether all threads have ended, but nobody has waited for them.
func isZombie(pid int) bool {
	s := stat(pid)
	return s.State == "Z" && s.NumThreads <= 1
}

func (p *process) cpu() time.Duration {
	if !p.running() {
		return 0
	}
	return time.Duration(stat(p.Pid).CPUTime() * float64(time.Second))
}

func (p *process) memory() int64 { return int64(p.status().RssAnon) }

// peakMemory counts mapped files too.
func (p *process) peakMemory() int64 { return int64(p.status().VmHWM) }

func (p *process) status() procfs.ProcStatus {
	if !p.running() {
		return procfs.ProcStatus{}
	}
	proc, err := procfs.NewProc(p.Pid)
	if err != nil {
		return procfs.ProcStatus{}
	}
	s, _ := proc.NewStatus()
	return s
}
