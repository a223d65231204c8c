package swarm

import (
	"errors"
	"os"
	"syscall"
)

func (p *process) pause() error  { return errors.ErrUnsupported }
func (p *process) resume() error { return errors.ErrUnsupported }

func exists(p *os.Process) bool {
	event := uint32(syscall.WAIT_FAILED)
	p.WithHandle(func(handle uintptr) { event, _ = syscall.WaitForSingleObject(syscall.Handle(handle), 0) })
	return event == syscall.WAIT_TIMEOUT
}
