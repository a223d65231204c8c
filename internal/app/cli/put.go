package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newPut() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put PATH...",
		Short: "Store files, folders, or - for standard input",
		Long: `Store files, folders, or - for standard input.

Each file's content ID and path are printed once the swarm has acknowledged it.
Keep that list: it is all that "holdfast get --list" needs. A file that the swarm
already has is not sent again, so after an interruption just run the same command.

With --name there is no list to keep: the paths are added to that name, or replace
those that it has, and this config is all that "holdfast get --name" needs. Files of
up to 128 KiB are packed together, and have no content ID. LABEL/FOLDER puts the paths
under that folder, or gives standard input that path. Anyone may read a name.

--mirror makes the name, or its FOLDER, just what the folders have, in one version. If a file
or a folder cannot be read or stored, changes meanwhile, or was on a disk that is no longer
mounted, it changes nothing.
Paths that are excluded, or refused as secrets or links, stay as the name has them.

--keep stores the files for a term, counted from the start of each one's upload, and not for good.
The network must allow that term. To store a file again keeps it for a new term, or without
--keep for good. Only a list in JSON records terms. With --name, a path that is there for
good with the same bytes stays so, and small files are not packed.

--remove deletes a file only once its line is synced to the file that --list names,
or a version of the name that has it is acknowledged.
It leaves alone a file that is open for writing, or has changed within --min-age.
Where the system does not show a file's writers, --min-age must be given.

Anyone can read what is stored, for ever. So a private key, a wallet or one of
Holdfast's own secrets fails, and so does a plain tar that has one. Compressed files
are not searched. Leave keys out with --exclude, whose patterns match below each folder.
One that is not understood, or leaves out an argument or all of its files, is exit 2.

A link in a folder is not followed, and counts as a failure. Only files' paths and
bytes are stored: not their modes or times, nor empty folders.

A busy swarm is waited for until --timeout, or else for half a minute at most.`,
		Example: `  holdfast put block.dat
  holdfast put --json --list old-blocks.list --remove --min-age 1h --rate 50mbit old-blocks/
  holdfast put --name mainnet-era era/
  holdfast put --keep 7d --name snapshots/2027-01-02 snapshot/
  holdfast put --name state --mirror --dry-run snapshot/`,
		Args: cobra.MinimumNArgs(1),
	}
	flags, source := addTransferFlags(cmd), addSourceFlag(cmd)
	var o putOptions
	cmd.Flags().StringVar(&o.listPath, "list", "", "also append each stored file's line to this `file`")
	name := cmd.Flags().String("name", "", "add the files to the name with this `label`")
	cmd.MarkFlagsMutuallyExclusive("list", "name")
	// --remove frees the operator's disk as files are stored. It is off because it deletes the only local copy, and downloads
	// each duplicate once to be sure of it. Turn it on to prune files that no longer change. The gain was not measured. See
	// journal/removing-a-stored-file.md.
	remove := cmd.Flags().Bool("remove", false, "delete each file once it is acknowledged and listed; needs --list or --name")
	minAge := unit.Duration(time.Minute)
	cmd.Flags().Var(&minAge, "min-age", "with --remove, leave alone a file that has changed within this long")
	exclude := cmd.Flags().StringArray("exclude", nil, "leave out the files and folders that match this `glob`, such as '*.key' or config/; may be repeated")
	// --mirror makes a restore give the folder as it is, and not every file that it ever had. It is off because it takes paths out
	// of the name. Turn it on for a database's folder. See journal/removing-and-mirroring.md.
	cmd.Flags().BoolVar(&o.mirror, "mirror", false, "with --name, also remove the paths that the folders no longer have, all in one version")
	cmd.Flags().BoolVar(&o.dryRun, "dry-run", false, "only show what would be stored, kept, removed, deleted or refused")
	term := addKeepFlag(cmd, "keep the files only for this long, such as 7d (default for good)")
	allowSecrets := addAllowSecretsFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if i := slices.Index(paths, bulk.Stdin); i >= 0 && slices.Contains(paths[i+1:], bulk.Stdin) {
			return usagef("standard input can be stored only once")
		} else if *remove && o.listPath == "" && *name == "" {
			return usagef("--remove needs --list FILE, so that each content ID is on a disk before its file is deleted, or else --name LABEL")
		} else if o.mirror && *remove {
			return usagef("--mirror cannot go with --remove, since the next run would take the files out of the name too")
		} else if o.mirror && *name == "" {
			return usagef("--mirror needs --name LABEL")
		}
		o.quiet = flags.quiet
		globs, err := bulk.ParseGlobs(*exclude)
		if err != nil {
			return err
		}
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			if err := c.CheckTerm(ctx, *term); client.CodeOf(err) == client.Usage { // The stores wait for keepers by themselves.
				return err
			}
			go limitGarbage(ctx, clientGarbage)
			job := &bulk.Store{Sink: c, Term: *term, Exclude: globs, Stdin: cmd.InOrStdin(), Remove: *remove, MinAge: time.Duration(minAge), MustSeeWriters: !cmd.Flags().Changed("min-age")}
			// The config has the operator's key, and with the keepers remembered beside it may be the only way to the swarm.
			path, _ := flags.config.path() // The client has just been opened from it.
			job.ExceptPaths = config.ClientFiles(path)
			for _, own := range job.ExceptPaths {
				if err := job.CheckSpelling(own); err != nil {
					return err
				} else if info, err := os.Stat(own); err == nil {
					job.Except = append(job.Except, info)
				}
			}
			if o.dryRun {
				job.DryRun = dryRun(cmd)
			}
			if cmd.Flags().Changed("name") {
				return putName(ctx, cmd, c, job, paths, *name, o)
			}
			return reportStores(cmd, job, o, func() error { job.Run(ctx, paths); return nil })
		}, client.WithSource(*source), client.WithSecretsAllowed(*allowSecrets))
	}
	return cmd
}

// addAllowSecretsFlag adds the switch that [client.WithSecretsAllowed] describes.
func addAllowSecretsFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("allow-secrets", false, "also store private keys and other secrets, which anyone can then read for ever")
}

func addKeepFlag(cmd *cobra.Command, usage string) *client.Term {
	term := new(client.Term)
	cmd.Flags().Var(term, "keep", usage)
	return term
}

// putOptions are the flags of put that its job does not hold.
type putOptions struct {
	listPath              string
	quiet, mirror, dryRun bool
}

// dryRun prints lines that cannot pass for those of a list.
func dryRun(cmd *cobra.Command) *bulk.DryRun {
	return &bulk.DryRun{Tell: func(action bulk.Action, path string, size int64) {
		_ = printResult(cmd, struct { // Nothing hangs on it.
			Path    string      `json:"path"`
			RawPath []byte      `json:"raw_path,omitempty"`
			Size    int64       `json:"size"`
			Would   bulk.Action `json:"would"`
		}{path, bulk.RawPath(path), size, action}, "would %-6s  %s\n", action, printable(path))
	}}
}

// openList gives a job its list. It returns nil if there is none, or a dry run finds that it has yet to be made.
func openList(job *bulk.Store, path string, stdout fs.FileInfo) (*bulk.ListFile, error) {
	open := bulk.OpenListFile
	if path == "" {
		return nil, nil
	} else if err := job.CheckSpelling(path); err != nil {
		return nil, err
	} else if job.DryRun != nil {
		open = bulk.TryListFile
	}
	list, err := open(path)
	if list == nil {
		return nil, err
	}
	listed, err := list.Read()
	if os.SameFile(stdout, list.Info) {
		err = usagef("the output is redirected to the file that --list names; leave the redirection out")
	}
	if err != nil {
		list.Close()
		return nil, err
	}
	job.Except, job.List, job.Listed = append(job.Except, list.Info), list, listed.Items
	return list, nil
}

// reportStores has a job's files reported while run carries it out.
func reportStores(cmd *cobra.Command, job *bulk.Store, o putOptions, run func() error) error {
	stdout := regularFile(cmd.OutOrStdout())
	job.Except = append(job.Except, stdout)
	list, err := openList(job, o.listPath, stdout)
	if err != nil {
		return err
	} else if list != nil {
		defer list.Close()
	}
	bar := showProgress(cmd, &job.Progress, o.quiet)
	defer bar.close()
	var failed failures
	job.Skipped = func(path string) {
		fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: skipping %s: pipes, sockets, the config's files and the list itself are not stored\n", path)
	}
	var firstEnd time.Time
	job.Report = func(r bulk.Result) (err error) {
		if r.Err == nil && r.Term.IsTemporary() && (firstEnd.IsZero() || r.Ends.Before(firstEnd)) {
			firstEnd = r.Ends
		}
		if list != nil && r.Err == nil { // First, since the file may change while the output blocks.
			err = appendFile(cmd, list, r, job.Remove)
		}
		if err = errors.Join(printFile(cmd, r), err); r.Err != nil || err != nil {
			failed.tell(cmd.ErrOrStderr(), r.Path, errors.Join(r.Err, err), job.Progress.Files.Load())
		}
		return err
	}
	err = run()
	if !firstEnd.IsZero() && !wantsJSON(cmd) {
		fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: stored for %v, and kept until %s\n", job.Term, firstEnd.Format(time.RFC3339))
	}
	if err != nil {
		return failed.stoppedBy(err)
	}
	if list != nil {
		if err := list.Sync(); err != nil {
			return failed.stoppedBy(err)
		}
	}
	if failed.count > 0 && !o.dryRun && !job.IsNamed() && job.Progress.Files.Load() > 1 && (list != nil || !wantsJSON(cmd)) {
		fmt.Fprintln(cmd.ErrOrStderr(), "holdfast: the list has no line for what was not stored, so a restore from it will not miss that")
	}
	return failed.err(job.Progress.Files.Load())
}

// appendFile adds a stored file's line to a list, in the form in which it is printed.
func appendFile(cmd *cobra.Command, list *bulk.ListFile, r bulk.Result, sync bool) error {
	line := r.Line()
	if wantsJSON(cmd) {
		var text strings.Builder
		if err := writeJSON(&text, r); err != nil {
			return err
		}
		line = strings.TrimSuffix(text.String(), "\n")
	}
	if err := list.Append(line); err != nil || !sync {
		return err
	}
	return list.Sync()
}

// printFile prints a file's line of a list. The plain form has none for a failure.
func printFile(cmd *cobra.Command, r bulk.Result) error {
	if r.Err != nil && !wantsJSON(cmd) {
		return nil
	}
	return printResult(cmd, r, "%s\n", r.Line())
}

// regularFile describes the file on a disk that w is, or returns nil.
func regularFile(w io.Writer) fs.FileInfo {
	if f, ok := w.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			return info
		}
	}
	return nil
}
