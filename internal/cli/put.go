package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/bulk"
)

func newPut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put PATH...",
		Short: "Store files, folders, or - for standard input",
		Long: `Store files, folders, or - for standard input.

Each file's content ID and path are printed once the swarm has acknowledged it.
Keep that list: it is all that "holdfast get --list" needs. A file that the swarm
already has is not sent again, so after an interruption just run the same command.

A busy swarm is waited for until --timeout, or else for half a minute at most.`,
		Example: `  holdfast put block.dat
  holdfast put --remove --rate 50mbit old-blocks/ >> old-blocks.list`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := addTransferFlags(cmd)
	remove := cmd.Flags().Bool("remove", false, "delete each file once it is acknowledged, unless it has changed")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if i := slices.Index(paths, bulk.Stdin); i >= 0 && slices.Contains(paths[i+1:], bulk.Stdin) {
			return usagef("standard input can be stored only once")
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			return put(ctx, cmd, &bulk.Store{Sink: c, Stdin: cmd.InOrStdin(), Remove: *remove}, paths, flags.quiet)
		})
	}
	return cmd
}

func put(ctx context.Context, cmd *cobra.Command, job *bulk.Store, paths []string, quiet bool) error {
	bar := showProgress(cmd, &job.Progress, quiet)
	defer bar.close()
	list, listInfo := regularFile(cmd.OutOrStdout())
	var failed failures
	job.Except = listInfo
	job.Skipped = func(path string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: skipping %s: links, devices and the list itself are not stored\n", path)
	}
	job.Report = func(r bulk.Result) error {
		err := printFile(cmd, r)
		if err == nil && job.Remove && list != nil {
			err = list.Sync() // The content ID must outlive the file.
		}
		if r.Err != nil || err != nil {
			failed.tell(cmd.ErrOrStderr(), r.Path, errors.Join(r.Err, err), job.Progress.Files.Load())
		}
		return err
	}
	job.Run(ctx, paths)
	return failed.err(job.Progress.Files.Load())
}

// printFile prints a file's line of a list. The plain form has none for a failure.
func printFile(cmd *cobra.Command, r bulk.Result) error {
	if r.Err != nil && !wantsJSON(cmd) {
		return nil
	}
	return printResult(cmd, r, "%s\n", r.Line())
}

// regularFile returns the file on a disk that w is, or nil.
func regularFile(w io.Writer) (*os.File, fs.FileInfo) {
	if f, ok := w.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			return f, info
		}
	}
	return nil, nil
}
