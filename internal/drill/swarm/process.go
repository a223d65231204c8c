package swarm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
)

const (
	pollEvery = 10 * time.Millisecond
	// startStopTimeout is for a start or a stop on a machine that is very busy.
	startStopTimeout = 3 * time.Minute
)

// process is a child of the drill or of dev. A nil one is not running.
type process struct {
	*os.Process
	exited chan struct{} // nil unless it is the drill's child
	log    string        // where a child's output goes
}

// spawn starts a child that, on Linux, cannot outlive the drill.
func spawn(argv, env []string, log string) (*process, error) {
	if err := os.MkdirAll(filepath.Dir(log), 0o755); err != nil {
		return nil, err
	}
	out, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = env, out, out, tiedToParent()
	started, exited := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The tie is to this thread.
		defer runtime.UnlockOSThread()
		started <- cmd.Start()
		cmd.Wait()
		close(exited)
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return &process{cmd.Process, exited, log}, nil
}

// adopt takes hold of another's child. On Linux the hold is a descriptor, so a
// later process with the same number is safe from the drill.
func adopt(pid int) *process {
	if pid <= 0 {
		return nil
	}
	p, err := os.FindProcess(pid)
	if err != nil {
		return nil
	}
	return &process{Process: p}
}

func (p *process) isChild() bool { return p != nil && p.exited != nil }

func (p *process) running() bool {
	if !p.isChild() {
		return p != nil && exists(p.Process)
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) signal(s os.Signal) error {
	if !p.running() {
		return os.ErrProcessDone
	}
	return p.Signal(s)
}

func (p *process) kill() error {
	if p.signal(os.Kill); !p.ends() {
		return fmt.Errorf("process %d does not die", p.Pid)
	}
	return nil
}

// stop asks the process to end before it insists.
func (p *process) stop() error {
	if p.signal(syscall.SIGTERM) == nil && p.ends() {
		return nil
	}
	return p.kill()
}

func (p *process) ends() bool {
	for start := time.Now(); p.running(); time.Sleep(pollEvery) {
		if time.Since(start) > startStopTimeout {
			return false
		}
	}
	return true
}

// await polls until ready says so, and fails if the process ends first.
func (p *process) await(ctx context.Context, ready func() bool) error {
	for start := time.Now(); !ready(); time.Sleep(pollEvery) {
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case !p.running():
			return errors.New("the process has ended" + p.lastWords())
		case time.Since(start) > startStopTimeout:
			return fmt.Errorf("not ready after %v%s", startStopTimeout, p.lastWords())
		}
	}
	return nil
}

func (p *process) lastWords() string {
	const most = 2 << 10
	if !p.isChild() {
		return ""
	}
	f, err := os.Open(p.log)
	if err != nil {
		return ""
	}
	defer f.Close()
	f.Seek(-most, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(f)
	return fmt.Sprintf("; %s ends:\n%s", p.log, bytes.TrimSpace(tail))
}

// OwnCPU returns the processor time that the drill has used. It is zero but on Linux.
func OwnCPU() time.Duration { return adopt(os.Getpid()).cpu() }
