package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/app/fleet"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// restartInterval is the least time between two starts of one of a folder's hosts, as in the systemd units.
const restartInterval = 5 * time.Second

// runHosts runs a process for each of a folder's hosts, for as long as any is left. Each may have a disk of its own, so one
// that fails or is killed holds up no other, and is started again once its disk is there. One that was asked to stop stays so.
func runHosts(ctx context.Context, dir string, data *disk.Pinned, settings config.Host, secret identity.InvitationSecret, log *slog.Logger) error {
	saved, err := saveHost(data.Parent(), settings, log)
	if err != nil {
		return err
	}
	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if !saved { // The next start writes the folder's settings over those of its hosts.
		beside.Go(func() { saveHostLater(ctx, data.Parent(), settings) })
	}
	processes := fleet.New(log)
	defer processes.Stop()
	var hosts []*childHost
	dirs := remainingDirs(dir, settings)
	beside.Go(func() { keepNotes(ctx, dirs) })
	for i := range settings.Count {
		nth, err := settings.Nth(i)
		if err != nil {
			return err
		}
		h := &childHost{dir: config.NthDir(dir, i), pinned: config.NthDir(data.Parent(), i), parent: data, settings: nth, secret: secret, fleet: processes, log: log}
		if !slices.Contains(dirs, h.dir) {
			log.Info("this host has left; for a new one in its place, delete the note and start again", "note", leftNote(h.dir))
			continue
		}
		hosts = append(hosts, h)
		if err := h.start(); err != nil {
			log.Error("this host waits for its disk", "dir", h.dir, "error", err)
		}
	}
	if len(hosts) == 0 {
		return errAllLeft(dir)
	}
	for pause.For(ctx, folderCheckInterval) {
		if !slices.ContainsFunc(hosts, (*childHost).goesOn) {
			return fmt.Errorf("no host is left: %w", hosts[len(hosts)-1].err())
		}
		for _, h := range hosts {
			if h.startDue() {
				_ = h.start() // The first failure has been logged.
			}
		}
	}
	return nil
}

// childHost is one of a folder's hosts.
type childHost struct {
	dir      string
	pinned   string // the same folder, by a path that stays on the parent's disk
	parent   *disk.Pinned
	settings config.Host
	secret   identity.InvitationSecret // of the private invitation that this run was given, if any
	fleet    *fleet.Fleet
	log      *slog.Logger

	process  *fleet.Process // the latest; nil until it has started
	triedAt  time.Time
	startErr error
}

// err returns why the host is not running, or nil.
func (h *childHost) err() error {
	if h.startErr != nil {
		return h.startErr
	}
	return h.process.Err()
}

// goesOn reports whether the host runs, or was only killed and will be started again.
func (h *childHost) goesOn() bool {
	return h.err() == nil || h.startErr == nil && h.process.Killed() && hasKey(h.dir)
}

func hasKey(dir string) bool {
	_, err := os.Stat(config.KeyFile(dir))
	return err == nil
}

func (h *childHost) startDue() bool {
	if time.Since(h.triedAt) < restartInterval || h.process != nil && !h.process.Failed() {
		return false
	}
	return h.process == nil || hasKey(h.dir) // One that has run must come back as the same host.
}

func (h *childHost) start() (err error) {
	defer func() { h.triedAt, h.startErr = time.Now(), err }()
	holdfast, err := os.Executable()
	if err != nil {
		return err
	}
	if err := h.parent.Check(); err != nil {
		return err
	} else if err := makeFolder(h.dir, h.pinned, mountsOf(h.settings.Network)); err != nil {
		return err
	}
	command := append([]string{holdfast, "host", "--dir", h.dir}, logFlags(h.log)...)
	if saved, err := saveHost(h.pinned, h.settings, h.log); err != nil {
		return err
	} else if !saved {
		h.log.Warn("this host starts with the flags that it had before, except for --space", "dir", h.dir)
		command = append(command, "--space", h.settings.Space.String())
	}
	inviteFolder(h.pinned, h.settings.Network, h.secret, h.log)
	process, err := h.fleet.Start(h.pinned, command, fleet.FewThreads)
	if err != nil {
		return err
	}
	h.process = process
	h.log.Info("host started", "dir", h.dir, "listen", h.settings.Listen, "pid", process.PID())
	return nil
}
