package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// leftNote returns the file which says that a host of a --count has handed over all its shelves. It lies beside the host's folder,
// so that the owner can delete that, and get no new host in its place.
func leftNote(dir string) string { return dir + ".left" }

// noteLeft writes or removes a host's note, if it is one of a --count, or dir is a link to one.
func noteLeft(dir string, left bool) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	} else if parent, _ := config.LoadHost(filepath.Dir(dir)); parent.Count == 0 {
		target, notLink := os.Readlink(dir)
		if notLink != nil || !hasKey(dir) { // A loop of links has no key.
			return nil
		} else if !filepath.IsAbs(target) {
			target = filepath.Join(filepath.Dir(dir), target)
		}
		return noteLeft(target, left)
	} else if left {
		return config.WriteFile(leftNote(dir), nil)
	}
	return disk.RemoveFile(disk.Existing(filepath.Dir(dir)), filepath.Base(leftNote(dir)))
}

// reportAndNote is [volunteer.Folder.Report]. The owner may delete a host that it calls safe, so that is noted first.
func reportAndNote(ctx context.Context, folder volunteer.Folder, warnings io.Writer) (volunteer.Report, error) {
	report, err := folder.Report(ctx)
	if report.Safe && folder.Leaving() { // A --cancel may have come while the keepers were asked.
		if err := noteLeft(string(folder), true); err != nil {
			fmt.Fprintf(warnings, "Warning: keep %s, since its --count cannot remember this without it: %v\n", folder, err)
		}
	}
	return report, err
}

// noteInterval is how often a --count asks whether a host that is leaving has left. Before it stops it asks once more, for at most lastNoteTime.
const noteInterval, lastNoteTime = 10 * time.Second, 3 * time.Second

// keepNotes writes the notes of some hosts until ctx ends, as their owner may run no command that does.
func keepNotes(ctx context.Context, dirs []string) {
	update := func(ctx context.Context) {
		for _, dir := range dirs {
			if _, noNote := os.Stat(leftNote(dir)); noNote != nil && volunteer.Folder(dir).Leaving() {
				_, _ = reportAndNote(ctx, volunteer.Folder(dir), io.Discard) // The next round tries again.
			}
		}
	}
	for pause.For(ctx, noteInterval) {
		update(ctx)
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastNoteTime)
	defer cancel()
	update(last)
}

// remainingDirs returns the folders of a --count, but for those whose hosts have left and been deleted.
func remainingDirs(dir string, settings config.Host) (dirs []string) {
	for i := range settings.Count {
		nth := config.NthDir(dir, i)
		if _, err := os.Stat(leftNote(nth)); err != nil || !isDeleted(nth, settings) {
			dirs = append(dirs, nth)
		}
	}
	return dirs
}

// isDeleted is false for a host whose disk fails or is not mounted, since that may still have shelves.
func isDeleted(dir string, settings config.Host) bool {
	_, err := os.Stat(config.KeyFile(dir))
	return errors.Is(err, fs.ErrNotExist) && checkMounted(dir, mountsOf(settings.Network)) == nil
}

func errAllLeft(dir string) error {
	return usagef("every host in %s has left: for new ones, delete %s", dir, leftNote(filepath.Join(dir, "*")))
}
