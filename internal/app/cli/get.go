package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/client/wiring"
)

func newGet() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "get {CID [-o FILE] | {--list FILE | --name NAME[/PREFIX]} --into DIR}",
		Short: "Fetch a file, or all the files of a list or a name",
		Long: `Fetch a file, or all the files of a list that "holdfast put" printed, or of a name.
A name is restored as a list is, and each file gets its whole path within the name,
less the folders that --strip leaves out, which must be the same for all. If an earlier
restore of the name left files in the folder that this one lacks, they are listed, and
nothing is written.

Every byte is checked against its content ID before it is written, and a file gets
its name only when it is whole. With -o, a large file that was interrupted
goes on from where it stopped when the same command is run again.

After an interruption, run the same --list again: files that are right are kept,
and a large one goes on from where it stopped. A file that differs from the list's
is left alone and reported as failed, unless --replace is given.

Of several files that a list gives one path, the last is restored. The others are
reported as failed, unless --latest is given. So is a line that was cut short, or
that records a failure.

If no keeper can say where a file is, the hosts themselves are asked. If all those
that the config knows of have gone too, give the address of any other with --host.`,
		Example: `  holdfast get bafkr4if... -o block.dat
  holdfast get --list old-blocks.list --into old-blocks/
  holdfast get --name mainnet-era --into era/`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addTransferFlags(cmd)
	hosts, source := addHostFlag(cmd), addSourceFlag(cmd)
	output := cmd.Flags().StringP("output", "o", "", "write to this `file` instead of standard output")
	list := cmd.Flags().String("list", "", "the `file` that put printed, in either form, or - for standard input")
	into := cmd.Flags().String("into", "", "the `folder` to restore the list's files under")
	// --latest lets a list that gives one path to several files be restored with no error. It is off because two folders stored
	// into one list look the same, and there neither may be dropped. Turn it on for files that change, such as a file of
	// checksums. The gain was not measured. See journal/removing-a-stored-file.md.
	latest := cmd.Flags().Bool("latest", false, "pass over lines whose path a later line gives to another file")
	// --replace lets a restore mend local files. It is off because the file that differs may be the only copy of something
	// newer. Turn it on when the folder's files are known to be damaged. The gain was not measured. See
	// journal/bugs/b17-commands-destroyed-files.md.
	replace := cmd.Flags().Bool("replace", false, "with --into, replace files in the folder that differ from the list's")
	name := addNameFlag(cmd)
	strip := cmd.Flags().Uint16("strip", 0, "with --name, leave out this `many` folders at the start of each path")
	cmd.MarkFlagsMutuallyExclusive("list", "output")
	cmd.MarkFlagsMutuallyExclusive("name", "output")
	cmd.MarkFlagsMutuallyExclusive("list", "name")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if many := *list+*name != ""; (len(args) == 1) == many || many != (*into != "") {
			return usagef("give either a content ID, or --list and --into, or --name and --into; see `holdfast get --help`")
		} else if *strip > 0 && *name == "" {
			return usagef("--strip needs --name")
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			go limitGarbage(ctx, clientGarbage)
			job := &bulk.Restore{Source: bulk.From(c), Received: c.Received, Nearby: wiring.Of(c).Core.Gatherer.HostsAreNearby, Echo: c.Echo, Keeper: c.FirstKeeper, Expect: c.Expect, Latest: *latest, Replace: *replace}
			if *name != "" {
				return getName(ctx, cmd, &bulk.NameRestore{Restore: job, Client: c, Strip: int(*strip), Into: *into}, *name, flags.quiet)
			} else if *list != "" {
				return getList(ctx, cmd, job, *list, *into, flags.quiet)
			}
			return getOne(ctx, cmd, bulk.Patient{Source: bulk.From(c)}, args[0], *output, flags.quiet)
		}, client.WithHosts(*hosts...), client.WithSource(*source), client.WithPartsAhead())
	}
	return cmd
}

func getOne(ctx context.Context, cmd *cobra.Command, source bulk.Source, id, path string, quiet bool) error {
	cid, err := parseContentID(id)
	if err != nil {
		return err
	}
	toStdout := path == "" || path == "-" || leadsTo(path, cmd.OutOrStdout())
	var progress bulk.Progress
	bar := showProgress(cmd, &progress, quiet || toStdout && isTerminal(cmd.OutOrStdout()))
	defer bar.close()
	if toStdout {
		if _, err = bulk.Copy(ctx, source, cid, cmd.OutOrStdout(), &progress); err != nil && progress.Moved.Load() > 0 {
			return itemized{err} // A line of JSON would pass for more of the file.
		}
		return err
	}
	result := bulk.Result{Path: path, CID: cid}
	if result.Size, err = bulk.Save(ctx, source, cid, path, &progress); err != nil || !wantsJSON(cmd) {
		return err
	}
	return printJSON(cmd, result)
}

// leadsTo reports whether a path names the file, pipe or device that w is.
func leadsTo(path string, w io.Writer) bool {
	f, ok := w.(interface{ Stat() (fs.FileInfo, error) })
	if !ok {
		return false
	}
	open, _ := f.Stat()
	named, _ := os.Stat(path) // It may well not exist yet.
	return os.SameFile(named, open)
}

func getList(ctx context.Context, cmd *cobra.Command, job *bulk.Restore, path, into string, quiet bool) error {
	list, err := readList(ctx, cmd, path)
	if err != nil {
		return err
	}
	return reportRestores(cmd, job, list, quiet, func() error { return job.Run(ctx, list.Items, into) })
}

// reportRestores has a job's files, and what is wrong with its list, reported while run carries it out.
func reportRestores(cmd *cobra.Command, job *bulk.Restore, list bulk.List, quiet bool, run func() error) error {
	var failed failures
	tellBadLines(cmd, list, &failed)
	bar := showProgress(cmd, &job.Progress, quiet)
	defer bar.close()
	job.Report = func(r bulk.Result) {
		if err := printFile(cmd, r); r.Err == nil {
			r.Err = err
		}
		if r.Err != nil {
			failed.tell(cmd.ErrOrStderr(), r.Path, r.Err, list.Failed()+job.Progress.Files.Load())
		}
	}
	if err := run(); err != nil {
		return failed.stoppedBy(err)
	}
	tellUnstored(cmd, list, &failed)
	return failed.err(list.Failed() + job.Progress.Files.Load())
}

// parseContentID knows the commonest slip, which is to name a file.
func parseContentID(arg string) (client.ContentID, error) {
	cid, err := client.ParseContentID(arg)
	if _, missing := os.Stat(arg); err != nil && missing == nil {
		err = usagef("%q is not a content ID but a path: give an ID that `holdfast put` printed, or its whole list after --list", arg)
	}
	return cid, err
}

func readList(ctx context.Context, cmd *cobra.Command, path string) (bulk.List, error) {
	list, err := bulk.Await(ctx, func() (bulk.List, error) {
		if path == bulk.Stdin {
			return bulk.ReadList(cmd.InOrStdin())
		}
		f, err := os.Open(path)
		if err != nil {
			return bulk.List{}, usagef("%v; give --list the file that `holdfast put` printed", err)
		}
		defer f.Close()
		return bulk.ReadList(f)
	})
	for _, line := range list.EndInBlanks {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: the path on line %d of the list ends in a space or a tab: %s.\n", line, bulk.BlankAdvice)
	}
	switch {
	case err != nil || len(list.Items) > 0:
		return list, err
	case len(list.Bad) > 0:
		return list, fmt.Errorf("line %d of the list: %w", list.Bad[0].Number, list.Bad[0].Err)
	}
	return list, usagef("%s names no file: give the list that `holdfast put` printed", path)
}

var errStoreFailed = errors.New("the list says that its store failed: store it again, or delete that line")

// tellBadLines counts as a failure each line of a list that is bad. It is printed in JSON
// too, so that a list that is made from this one is no better.
func tellBadLines(cmd *cobra.Command, list bulk.List, failed *failures) {
	for _, line := range list.Bad {
		tellLine(cmd, list, failed, fmt.Sprintf("line %d of the list", line.Number), line.Err, struct {
			Line int `json:"line"`
			failure
		}{line.Number, failureOf(line.Err)})
	}
}

// tellUnstored does the same for the paths whose store failed. It comes after the list's
// files, since a later line for such a path would say that it was stored after all.
func tellUnstored(cmd *cobra.Command, list bulk.List, failed *failures) {
	for _, path := range list.Unstored {
		tellLine(cmd, list, failed, path, errStoreFailed, bulk.Result{Path: path, Err: errStoreFailed})
	}
}

func tellLine(cmd *cobra.Command, list bulk.List, failed *failures, name string, err error, line any) {
	if failed.tell(cmd.ErrOrStderr(), name, err, list.Failed()+int64(len(list.Items))); wantsJSON(cmd) {
		_ = printJSON(cmd, line) // The command fails in any case.
	}
}
