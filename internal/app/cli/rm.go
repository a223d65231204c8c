package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
)

func newRm() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rm [-r] NAME/PATH...",
		Short: "Take paths out of a name",
		Long: `Make one new version of a name, without some of its paths.

Nothing is erased, and no quota is freed: earlier versions keep the files, and anyone can
read them as NAME@N. If a key has been published, replace it.

If any path is missing, none is removed. It works beyond the quota too.
With -r a path may be a folder, and the bare NAME is all that it has.`,
		Example: `  holdfast rm snapshots/2027-01-02.tar
  holdfast rm -r snapshots/2026`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addClientFlags(cmd)
	recursive := cmd.Flags().BoolP("recursive", "r", false, "also remove folders, with all that is in them")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			name, paths, err := pathsOfOneName(c, args, *recursive)
			if err != nil {
				return err
			}
			removed, version, err := bulk.RemovePaths(ctx, name, paths, *recursive)
			if err != nil {
				return err
			}
			return cmp.Or(printRemoved(cmd, name, removed, version), printVersion(cmd, name, version))
		})
	}
	return cmd
}

func pathsOfOneName(c *client.Client, args []string, recursive bool) (name *client.Name, paths []string, _ error) {
	for _, arg := range args {
		other, path, err := openName(c, arg)
		if err == nil {
			err = other.CheckWritable()
		}
		switch {
		case err != nil:
			return nil, nil, err
		case name != nil && name.String() != other.String():
			return nil, nil, usagef("%s and %s are of two names: run this once for each", args[0], arg)
		case path == "/" || path == "" && (!recursive || strings.HasSuffix(arg, "/")): // as when a script's variable is empty
			return nil, nil, usagef("%q has no path: give NAME/PATH, or -r and the bare NAME to remove all that it has", arg)
		}
		name, paths = other, append(paths, path)
	}
	return name, paths, nil
}

// printRemoved tells of the keys that a version no longer has.
func printRemoved(cmd *cobra.Command, name *client.Name, keys []string, version uint64) error {
	if len(keys) == 0 {
		return nil
	}
	out, asJSON := bufio.NewWriter(cmd.OutOrStdout()), wantsJSON(cmd)
	for _, key := range keys {
		if !asJSON {
			fmt.Fprintf(out, "removed  %s\n", printable(key))
		} else if err := writeJSON(out, struct {
			Path    string `json:"path"`
			RawPath []byte `json:"raw_path,omitempty"`
			Removed bool   `json:"removed"`
		}{key, bulk.RawPath(key), true}); err != nil {
			return err
		}
	}
	err := out.Flush()
	fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: earlier versions keep what was removed, and it still counts against the quota. Anyone can read it in %v@%d. A temporary file counts against no quota, and is kept only for its term\n", name, version-1)
	return err
}

func printVersion(cmd *cobra.Command, name *client.Name, version uint64) error {
	return printResult(cmd, nameAndVersion{name.String(), version}, "%v is at version %d\n", name, version)
}
