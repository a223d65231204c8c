package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

func newInspect() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "inspect --dir DIR",
		Short: "List and check the slots on a host's disk",
		Long: `List the slots on a host's disk: where the bytes of each lie, and whether they
match the file's root. The host may be running. Nothing is changed.`,
		Example: "  holdfast inspect --dir holdfast --json",
		Args:    cobra.NoArgs,
	}
	dir := addDirFlag(cmd, "the host's `folder`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadHost(*dir)
		if errors.Is(err, config.ErrNewerFormat) { // Its slots might seem damaged.
			return usagef("%v", err)
		} else if settings.Count > 0 {
			return usagef("%s holds %d hosts: name one, such as %s", *dir, settings.Count, config.NthDir(*dir, 0))
		}
		// A damaged disk may have its shelves and no settings.
		if usage, _ := shelf.Measure(config.DataDir(*dir)); errors.Is(err, fs.ErrNotExist) && len(usage.Shelves) == 0 {
			return errNoHost(*dir)
		}
		return inspect(cmd, config.DataDir(*dir))
	}
	return cmd
}

func inspect(cmd *cobra.Command, dataDir string) error {
	var unreadable []error
	var slots, damaged int
	for slot, err := range shelf.Inspect(dataDir) {
		if err != nil {
			unreadable = append(unreadable, err)
			continue
		}
		verdict := "ok"
		if slots++; !slot.OK {
			verdict, damaged = "DAMAGED", damaged+1
		}
		note := ""
		if slot.Unlisted {
			note = "  (not in its packing list)"
		}
		err = printResult(cmd, slot, "%v  slot %-3d %-7s  %s:%d+%d%s\n", slot.CID, slot.Index, verdict, slot.File, slot.Offset, slot.Length, note)
		if err := errors.Join(err, cmd.Context().Err()); err != nil {
			return err
		}
	}
	if !wantsJSON(cmd) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Slots checked: %d. Damaged: %d.\n", slots, damaged)
	}
	return errors.Join(unreadable...)
}
