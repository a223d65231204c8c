package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// folderCheckInterval is how soon an idle node finds that its folder has gone.
const folderCheckInterval = time.Second

var errUnmounted = errors.New("no disk is mounted")

// inFolder runs a node in its folder, which it locks but never makes. The node does not
// start while its disk is not mounted. If the folder goes or is replaced, the node is stopped with an
// error, so that whatever supervises it starts it again. The node must write only through data, or below [disk.Pinned.Parent].
// prepare, if not nil, is called before data is chosen.
func inFolder(ctx context.Context, dir string, network identity.Network, log *slog.Logger, prepare func() error, run func(_ context.Context, data *disk.Pinned) error) error {
	mounts := mountsOf(network)
	if err := checkMounted(dir, mounts); err != nil {
		return err
	}
	unlock, err := config.Lock(dir)
	if disk.IsMissing(err) {
		return folderGone(dir, disk.ErrGone)
	} else if err != nil {
		return err
	}
	defer unlock()
	if prepare != nil {
		if err := prepare(); err != nil {
			log.Warn("cannot go round a corrupt folder; check the file system", "error", err)
		}
	}
	data, err := disk.Pin(config.DataDir(dir), config.LockFile(dir))
	if err != nil {
		return folderGone(dir, err)
	}
	if err := errors.Join(mounts.Note(dir), mounts.Note(config.DataDir(dir))); err != nil {
		log.Warn("cannot record where this folder's disk is mounted, so a start without it is refused only if /etc/fstab lists it", "error", err)
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	stampSoon(ctx, disk.Existing(data.Parent()), log)
	go func() {
		for pause.For(ctx, folderCheckInterval) && data.Check() == nil {
		}
		stop()
	}()
	err = run(ctx, data)
	if gone := data.Check(); gone != nil {
		return folderGone(dir, gone)
	}
	return disk.ShownError(err)
}

// stampSoon stamps a folder now, or else when it can. A node on a full or read-only disk can still serve, and must start.
func stampSoon(ctx context.Context, folder disk.FS, log *slog.Logger) {
	if err := config.Stamp(folder); err != nil {
		log.Warn("cannot stamp this node's folder with its format yet", "error", err)
		go func() {
			for pause.For(ctx, folderCheckInterval) && config.Stamp(folder) != nil {
			}
		}()
	}
}

func folderGone(dir string, err error) error {
	return fmt.Errorf("%s: %w; check that its disk is connected and mounted, and start again", dir, err)
}

// checkMounted fails if a disk that a node's folder needs is missing.
func checkMounted(dir string, mounts disk.Mounts) error {
	if point, record := missingDisk(dir, mounts); point != "" {
		if record == mounts.Table {
			record = "its line in " + record
		}
		return fmt.Errorf("%w at %s, and %s needs it: mount it, and start again. If that disk is gone for good, remove %s", errUnmounted, point, dir, record)
	}
	return nil
}

// makeFolder makes a new node's folder, unless a disk that it needs is missing. It writes by the second of two paths to it.
func makeFolder(dir, pinned string, mounts disk.Mounts) error {
	if err := checkMounted(dir, mounts); err != nil {
		return err
	}
	if os.Getenv(emptyDirVariable) == "refuse" && isInEmptyFolder(dir) {
		return fmt.Errorf("%s is in an empty volume, which Docker may have made in place of a missing disk: mount the disk, and start again. "+
			"For a new host, put its invitation or any other file in the volume, or set %s=allow", dir, emptyDirVariable)
	}
	if err := config.MakeDir(pinned); err != nil {
		return fmt.Errorf("%w; choose a --dir that you can write to", err)
	}
	return nil
}

// emptyDirVariable is set by the container image. A container sees neither the machine's /etc/fstab nor the notes of earlier runs.
const emptyDirVariable = "HOLDFAST_EMPTY_DIR"

// isInEmptyFolder reports whether the nearest folder that exists, at or above a path, is empty.
func isInEmptyFolder(dir string) bool {
	files, err := os.ReadDir(dir)
	if parent := filepath.Dir(dir); disk.IsMissing(err) && parent != dir {
		return isInEmptyFolder(parent)
	}
	return err == nil && len(files) == 0
}

// missingDisk is [disk.Mounts.Unmounted] for a node's folder and for its data, which may have a disk of its own.
// A disk is not missed if what it held has been copied to the same path.
func missingDisk(dir string, mounts disk.Mounts) (point, record string) {
	ofFolder, record := mounts.Unmounted(dir)
	if _, err := os.Stat(config.LockFile(dir)); ofFolder != "" && err != nil {
		return ofFolder, record
	}
	ofData, record := mounts.Unmounted(config.DataDir(dir))
	if files, _ := os.ReadDir(config.DataDir(dir)); ofData != ofFolder && len(files) == 0 {
		return ofData, record
	}
	return "", ""
}

// mountsOf returns the records of the disks that a network's nodes use on this machine.
func mountsOf(network identity.Network) disk.Mounts {
	return disk.Mounts{Table: "/etc/fstab", Notes: filepath.Join(config.StateDir(), "disks", network.Short())}
}
