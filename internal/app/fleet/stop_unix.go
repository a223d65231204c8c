//go:build unix

package fleet

import (
	"os"
	"syscall"
)

func askToStop(p *os.Process) {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT) // in case it is paused
}
