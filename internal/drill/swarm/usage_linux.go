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

// read returns what /proc says of a process, or zero if it has gone.
func read[T any](pid int, file func(procfs.Proc) (T, error)) (value T) {
	if proc, err := procfs.NewProc(pid); err == nil {
		value, _ = file(proc)
	}
	return value
}

// isZombie reports whether all threads have ended, but nobody has waited for them.
func isZombie(pid int) bool {
	stat := read(pid, procfs.Proc.Stat)
	return stat.State == "Z" && stat.NumThreads <= 1
}

// livePID returns a number that names no process once this one has ended.
func (p *process) livePID() int {
	if !p.running() {
		return 0
	}
	return p.Pid
}

func (p *process) environment() []string { return read(p.livePID(), procfs.Proc.Environ) }

func (p *process) cpu() time.Duration {
	return time.Duration(read(p.livePID(), procfs.Proc.Stat).CPUTime() * float64(time.Second))
}

func (p *process) memory() int64 { return int64(read(p.livePID(), procfs.Proc.NewStatus).RssAnon) }

// peakMemory counts mapped files too.
func (p *process) peakMemory() int64 { return int64(read(p.livePID(), procfs.Proc.NewStatus).VmHWM) }
