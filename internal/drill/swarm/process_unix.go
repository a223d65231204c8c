//go:build unix

package swarm

import (
	"os"
	"syscall"
)

func (p *process) pause() error  { return p.signal(syscall.SIGSTOP) }
func (p *process) resume() error { return p.signal(syscall.SIGCONT) }

func exists(p *os.Process) bool { return p.Signal(syscall.Signal(0)) == nil && !isZombie(p.Pid) }
