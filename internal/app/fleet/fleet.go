// Package fleet runs nodes as child processes. It restarts none: whether a
// dead node should come back is for whoever killed it to say.
package fleet

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// stopTimeout is how long nodes have to stop before they are killed, which
// costs them nothing but a slower start.
const stopTimeout = 10 * time.Second

// FewThreads goes in the environment of a host that shares its machine with
// many others. Go's memory and idle work grow with the cores that it may use.
var FewThreads = fmt.Sprint("GOMAXPROCS=", min(Threads, runtime.NumCPU()))

// Threads is how many a host needs.
const Threads = 2

// Fleet is some running nodes. Only one goroutine may start and stop them.
type Fleet struct {
	log       *slog.Logger
	processes []*Process
	running   sync.WaitGroup
	stopping  atomic.Bool
}

// Process is a node that has been started.
type Process struct {
	cmd     *exec.Cmd
	logFile string
	exited  chan struct{}
}

// New returns an empty fleet, which must be stopped.
func New(log *slog.Logger) *Fleet { return &Fleet{log: log} }

// Start runs a node. Its output is added to the file "log" in its folder, or
// to this process's own if that cannot be opened. On Linux it dies with this process.
func (f *Fleet) Start(dir string, argv []string, env ...string) (*Process, error) {
	p := &Process{cmd: exec.Command(argv[0], argv[1:]...), logFile: filepath.Join(dir, "log"), exited: make(chan struct{})}
	if self, _ := os.Executable(); argv[0] == self {
		p.cmd.Path, p.cmd.Err = OwnProgram()
	}
	out, err := os.OpenFile(p.logFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		f.log.Warn("a node's log cannot be written, so its lines come here", "error", err)
		out = os.Stderr
	} else {
		defer out.Close()
	}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.Env = out, out, append(env, os.Environ()...) // the user's own settings win

	started := make(chan error)
	f.running.Go(func() {
		defer close(p.exited)
		defer tie(p.cmd)()
		err := p.cmd.Start()
		if started <- err; err != nil {
			return
		}
		if p.cmd.Wait(); !f.stopping.Load() {
			f.log.Warn("node exited", "dir", dir, "pid", p.PID(), "how", p.cmd.ProcessState.String())
		}
	})
	if err := <-started; err != nil {
		return nil, err
	}
	f.processes = append(slices.DeleteFunc(f.processes, (*Process).Failed), p) // A node that keeps failing must not pile up.
	return p, nil
}

// Stop stops all nodes at once, so that none has time to miss another, and
// waits for them.
func (f *Fleet) Stop() {
	f.stopping.Store(true)
	for _, p := range f.processes {
		askToStop(p.cmd.Process)
	}
	kill := time.AfterFunc(stopTimeout, func() {
		for _, p := range f.processes {
			p.cmd.Process.Kill()
		}
	})
	defer kill.Stop()
	f.running.Wait()
}

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Failed reports whether the process has ended with an error or been killed, as opposed to being asked to stop.
func (p *Process) Failed() bool {
	select {
	case <-p.exited:
		return !p.cmd.ProcessState.Success()
	default:
		return false
	}
}

// Killed reports whether a signal has ended the process.
func (p *Process) Killed() bool { return p.Failed() && !p.cmd.ProcessState.Exited() }

// Err returns nil while the process runs, and afterwards its last words.
func (p *Process) Err() error {
	select {
	case <-p.exited:
		return fmt.Errorf("a node has ended (%v); %s ends: %s", p.cmd.ProcessState, p.logFile, lastLine(p.logFile))
	default:
		return nil
	}
}

func lastLine(path string) []byte {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	f.Seek(-1024, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(f)
	tail = bytes.TrimSpace(tail)
	return tail[bytes.LastIndexByte(tail, '\n')+1:]
}
