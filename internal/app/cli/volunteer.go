package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func newHostStatus() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status --dir DIR",
		Short: "Show what a host holds, how it stands and why",
		Long: `Show what a host holds, how it stands with the keepers and why, and anything that
you should act on. The host need not be running. It fails if the host has not joined.`,
		Example: "  holdfast host status --dir holdfast",
		Args:    cobra.NoArgs,
	}
	dir := addDirFlag(cmd, "the host's `folder`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		folders, err := hostFolders(*dir)
		if err != nil {
			return err
		}
		gap := ""
		var failures []error
		for _, folder := range folders {
			report, err := reportAndNote(cmd.Context(), folder, cmd.ErrOrStderr())
			if err != nil {
				failures = append(failures, err)
				continue
			}
			if err := printResult(cmd, report, "%s%s", gap, report.Describe(time.Now())); err != nil {
				return err
			}
			if gap = "\n"; report.NotJoined {
				failures = append(failures, fmt.Errorf("the host in %s has not joined the swarm", folder))
			}
		}
		return errors.Join(failures...)
	}
	return cmd
}

func newHostLeave() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "leave --dir DIR",
		Short: "Hand a host's shelves to others, and wait until it is safe to switch off",
		Long: `Hand a host's shelves to others, and wait until it is safe to switch off for good.

Keep the host running meanwhile. It goes on leaving if this command is interrupted
or the machine restarts, until --cancel. For a reboot, there is no need to leave.
If some shelves cannot be handed over, it names them and fails. It also fails once
there has been no progress for --timeout, and the host then goes on leaving.`,
		Example: `  holdfast host leave --dir holdfast
  holdfast host leave --dir holdfast --cancel`,
		Args: cobra.NoArgs,
	}
	dir := addDirFlag(cmd, "the host's `folder`")
	// --cancel keeps the shelves that have not moved yet. It is off because it undoes the command. Turn it on to stay after
	// all. The gain was not measured. See journal/bugs/b41-host-leave-never-ended.md. That covers leaving, but not this switch.
	stay := cmd.Flags().Bool("cancel", false, "stay after all, with whatever has not moved")
	// --no-wait frees the terminal while the shelves move. It is off because exit 0 then no longer means that the disk is safe
	// to erase. Turn it on in a script that watches host status. The gain was not measured. See
	// journal/bugs/b41-host-leave-never-ended.md. That covers leaving, but not this switch.
	noWait := cmd.Flags().Bool("no-wait", false, "return at once; \"holdfast host status\" says how far it has come")
	timeout := cmd.Flags().Duration("timeout", 6*time.Hour, "fail after this long with no progress")
	cmd.MarkFlagsMutuallyExclusive("cancel", "no-wait")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		folders, err := allHostFolders(*dir)
		if err != nil {
			return err
		}
		decide, decision := volunteer.Folder.Leave, "The host is leaving. To stay after all, run this again with --cancel."
		if *stay {
			decide, decision = volunteer.Folder.Stay, "The host is staying, with whatever has not moved."
		}
		var failures []error // One host's missing or read-only disk holds up no other host.
		var decided []volunteer.Folder
		for _, folder := range folders {
			if isBare(string(folder)) {
				failures = append(failures, fmt.Errorf("%s holds no host. If its disk is not mounted, mount it and run this again", folder))
				continue
			} else if err := decide(folder); err != nil {
				failures = append(failures, adviseOnWrite(err))
				continue
			}
			decided = append(decided, folder)
			if !*stay {
				continue
			} else if err := noteLeft(string(folder), false); err != nil {
				failures = append(failures, err)
			}
		}
		if len(decided) == 0 {
			return errors.Join(failures...)
		} else if len(failures) > 0 {
			decision += fmt.Sprintf(" That goes for only %d of the %d hosts.", len(decided), len(folders))
		}
		fmt.Fprintln(cmd.ErrOrStderr(), decision)
		for _, folder := range decided {
			if !*stay && !*noWait && err == nil {
				err = awaitLeaving(cmd, folder, *timeout)
			}
		}
		return errors.Join(append(failures, err)...)
	}
	return cmd
}

// isBare reports whether a folder has neither a host's settings nor its key, like a mount point without its disk.
func isBare(dir string) bool {
	_, err := config.LoadHost(dir)
	return errors.Is(err, fs.ErrNotExist) && !hasKey(dir)
}

// adviseOnWrite says what to do about a write to a host's folder that has failed.
func adviseOnWrite(err error) error {
	switch {
	case disk.IsReadOnly(err):
		return fmt.Errorf("%w. A host can give up no shelf on such a disk. Stop it, copy its folder to a disk that works, "+
			"start it there and run this again. If the folder cannot be copied, just switch it off: other hosts rebuild its slots", err)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w; run this as the user who runs the host", err)
	}
	return err
}

// awaitLeaving tells of each change, until the host is safe to switch off.
func awaitLeaving(cmd *cobra.Command, folder volunteer.Folder, timeout time.Duration) error {
	var told []string
	var watch volunteer.Watch
	for pause := 250 * time.Millisecond; ; pause = min(pause*5/4, 10*time.Second) {
		report, err := reportAndNote(cmd.Context(), folder, cmd.ErrOrStderr())
		switch {
		case cmd.Context().Err() != nil:
			return errors.New("interrupted. The host is still leaving: run this again to wait for it")
		case err != nil:
			return err
		case report.Safe:
			return printResult(cmd, report, "%s\n", report.Progress())
		case report.Stuck():
			return errors.New(report.Progress())
		case !report.Leaving:
			return errors.New("the leaving was cancelled, so keep the host running")
		case watch.Stalled(time.Now(), report) > timeout:
			return fmt.Errorf("no progress for %v, so ask the network's admin. The host is still leaving. %s", timeout, report.Progress())
		}
		lines := []string{report.Progress()}
		for _, warning := range report.Warnings {
			lines = append(lines, "Warning: "+warning)
		}
		for _, line := range lines {
			if !slices.Contains(told, line) {
				fmt.Fprintln(cmd.ErrOrStderr(), line)
			}
		}
		told = lines
		paused, cancel := context.WithTimeout(cmd.Context(), pause)
		<-paused.Done()
		cancel()
	}
}

func errNoHost(dir string) error {
	return usagef("%s holds no host: give the --dir that `holdfast host` was started with", dir)
}

// hostFolders returns dir, or the folders in it if it was given a --count.
func hostFolders(dir string) (folders []volunteer.Folder, err error) {
	settings, err := config.LoadHost(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, errNoHost(dir)
	case errors.Is(err, fs.ErrPermission):
		return nil, usagef("%v; run this as the user who runs the host", err)
	case err != nil:
		return nil, usagef("%v", err)
	case settings.Count == 0:
		return []volunteer.Folder{volunteer.Folder(dir)}, nil
	}
	for _, nth := range remainingDirs(dir, settings) {
		folders = append(folders, volunteer.Folder(nth))
	}
	if len(folders) == 0 {
		return nil, errAllLeft(dir)
	}
	return folders, nil
}

// allHostFolders also returns those above a count that has been lowered, whose hosts do not run but still have shelves.
func allHostFolders(dir string) ([]volunteer.Folder, error) {
	folders, err := hostFolders(dir)
	if err != nil || string(folders[0]) == dir {
		return folders, err
	}
	files, err := fs.Glob(os.DirFS(dir), config.NthFiles)
	for _, file := range files {
		if folder := volunteer.Folder(filepath.Join(dir, filepath.Dir(file))); !slices.Contains(folders, folder) {
			folders = append(folders, folder)
		}
	}
	return folders, err
}
