package promises

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// process is a node of a swarm of processes.
type process struct {
	*swarm.Node
	stopFilling func() error // set while its disk is full
}

func (p *process) exited() bool { return !p.Running() }

func (p *process) powerCut() error { return p.Kill() }

func (p *process) leave() error { return volunteer.Folder(p.Dir).Leave() }

func (p *process) start(ctx context.Context) error {
	if err := p.Restart(); err != nil {
		return err
	}
	if err := p.AwaitListening(ctx); p.stopFilling == nil || !p.exited() { // With a full disk it may exit at once.
		return err
	}
	return nil
}

func (p *process) hide(ctx context.Context) (net.Listener, string, rpc.Dial, error) {
	port, err := swarm.FreePort(p.IP())
	if err != nil {
		return nil, "", nil, err
	}
	hidden := port.String()
	if err := p.RestartAs(swarm.WithFlag(swarm.WithFlag(p.Argv, "--listen", hidden), "--advertise", p.Addr.String())); err != nil {
		return nil, "", nil, err
	}
	for !answers(hidden) && load.Sleep(ctx, 50*time.Millisecond) == nil {
	}
	listener, err := net.Listen("tcp", p.Addr.String())
	return listener, hidden, nil, err
}

func answers(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (p *process) spare() string { return p.DataDir() + ".copy" }

func (p *process) copyDisk() error {
	return errors.Join(os.RemoveAll(p.spare()), command("cp", "-Rp", p.DataDir(), p.spare()))
}

// emptyDisk keeps the folder itself, which may be a mount point.
func (p *process) emptyDisk() error {
	entries, err := os.ReadDir(p.DataDir())
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(p.DataDir(), entry.Name())))
	}
	return err
}

func (p *process) restoreDisk() error {
	return errors.Join(p.emptyDisk(), command("cp", "-Rp", p.spare()+"/.", p.DataDir()), os.RemoveAll(p.spare()))
}

func (p *process) misdate(wrong time.Time) error {
	return filepath.WalkDir(p.DataDir(), func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chtimes(path, wrong, wrong))
	})
}

// shrinkDisk moves the node onto a file system that has little more room than it needs.
func (p *process) shrinkDisk() error {
	var used int64
	err := filepath.WalkDir(p.DataDir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			used += allocated(disk.Dir(filepath.Dir(path)), entry.Name())
		}
		return err
	})
	size := fmt.Sprint("size=", 2*used+8<<20) // Too small a guess fails the copy, loudly.
	return errors.Join(err, p.copyDisk(), command("mount", "-t", "tmpfs", "-o", size, "tmpfs", p.DataDir()), p.restoreDisk())
}

func (p *process) setFull(full bool) error {
	if !full {
		defer func() { p.stopFilling = nil }()
		return p.stopFilling()
	}
	ballast, err := os.Create(filepath.Join(p.DataDir(), "ballast"))
	ctx, cancel := context.WithCancel(context.Background())
	var filling sync.WaitGroup
	filling.Go(func() {
		for block := make([]byte, 64<<10); ctx.Err() == nil; {
			if _, err := ballast.Write(block); err != nil {
				load.Sleep(ctx, 10*time.Millisecond)
			}
		}
	})
	p.stopFilling = func() error {
		cancel()
		filling.Wait()
		return errors.Join(ballast.Close(), os.Remove(filepath.Join(p.DataDir(), "ballast")), command("mount", "-o", "remount,size=2g", p.DataDir()))
	}
	return err
}

func command(name string, args ...string) error {
	if said, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, said)
	}
	return nil
}
