package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newVerify() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify {--list FILE | --name NAME[/PREFIX] | CID...}",
		Short: "Have every slot of some files proved now, and check the proofs here",
		Long: `Have every slot of some files proved now, and check the proofs here.

Each host checks all of its slot, and is asked for random cells, a few KiB a slot.
It takes an operator's key.

Anyone who may store can claim a content ID for other bytes, so proofs count only
under the file's own root. A list that "put --json" or "verify --json" wrote has
the roots, and then one random stripe of each file is read, of at most 256 KiB.
Any other file is read in full.

Your own names have the roots of their large files. Small ones are packed, and each pack is
read in full, and shown under the first path in it. The listing's own files are verified too.

A temporary copy counts only for a file whose term is given: by its name, by its line in
a list in JSON, or by --keep. A file that has expired is "not_found", with the cause "expired".

It exits 0 only if every slot was proved. A file that lacks some but can be read
is "failed", and one that cannot be read is "unavailable". A path whose last line
in the list records a failed store is "failed" too. The exit status is that of the
worst failure.

With --json and --timeout, each line has its number in "nth" and their count in "of".
If slow output is cut off, "get --list" and "verify --list" then fail for what is missing.`,
		Example: `  holdfast verify --list old-blocks.list`,
	}
	config := addConfigFlag(cmd)
	list := cmd.Flags().String("list", "", "the `file` that put printed, in either form, or - for standard input")
	// --proofs-only saves reading up to 256 KiB of each file. It is off because proofs do not show that the slots decode, and
	// it needs a list with roots. Turn it on for frequent checks of a long list on a slow link. The time saved was not
	// measured. See journal/health-belongs-to-a-root.md.
	proofsOnly := cmd.Flags().Bool("proofs-only", false, "read no stripe; needs a list with roots")
	var timeout unit.Duration
	cmd.Flags().Var(&timeout, "timeout", "give up on whatever is not done after this long, such as 10m")
	name, term := addNameFlag(cmd), addKeepFlag(cmd, "also count temporary copies of this term, for files that are given with none")
	cmd.MarkFlagsMutuallyExclusive("name", "keep")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := limitTime(cmd, timeout)
		files, err := namedFiles(ctx, cmd, *list, *name, args)
		if err != nil {
			return err
		}
		for i, item := range files.Items {
			files.Items[i].Term = cmp.Or(item.Term, *term)
		}
		if *proofsOnly && slices.ContainsFunc(files.Items, func(item bulk.Item) bool { return item.Root == client.Root{} }) {
			return usagef("--proofs-only needs each file's root: give it a list from `put --json`, or from `verify --json`")
		}
		c, err := openClient(config)
		if err != nil {
			return err
		}
		defer c.Close()
		var gaps client.Gaps
		if *name != "" {
			if files, gaps, err = holdingsOf(ctx, c, *name); err != nil {
				return err
			}
		}
		depth := client.ProofsAndSample
		if *proofsOnly {
			depth = client.ProofsOnly
		}
		return afterGaps(cmd, gaps, verify(ctx, cmd, c, files, depth))
	}
	return cmd
}

// namedFiles returns the files of a list, or those of some content IDs. It leaves those of a name to the caller.
func namedFiles(ctx context.Context, cmd *cobra.Command, list, name string, ids []string) (files bulk.List, err error) {
	if list != "" && name != "" || (len(ids) > 0) == (list+name != "") {
		return files, usagef("give either --list or some content IDs, or --name; see `%s --help`", cmd.CommandPath())
	}
	if list != "" {
		return readList(ctx, cmd, list)
	}
	for _, id := range ids {
		cid, err := parseContentID(id)
		if err != nil {
			return files, err
		}
		files.Items = append(files.Items, bulk.Item{Path: id, CID: cid})
	}
	return files, nil
}

// lineTime is kept out of a timeout for each line of JSON, since files that there was no time for are listed too.
// It is twice what a line takes.
const lineTime = 10 * time.Microsecond

func verify(ctx context.Context, cmd *cobra.Command, c *client.Client, files bulk.List, depth client.Depth) (err error) {
	items := files.Items
	stored := make([]client.Stored, len(items))
	for i, item := range items {
		stored[i] = item.Stored()
	}
	var at bulk.Position
	deadline, isTimed := ctx.Deadline()
	if isTimed && wantsJSON(cmd) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-time.Duration(len(items))*lineTime))
		defer cancel()
	}
	out := bufio.NewWriterSize(cmd.OutOrStdout(), 16<<10) // for the lines of the files that there is no time for
	defer cmd.SetOut(cmd.OutOrStdout())
	cmd.SetOut(out)
	var failed failures
	defer func() {
		if unwritten := out.Flush(); unwritten != nil {
			err = failed.stoppedBy(unwritten)
		}
	}()
	tellBadLines(cmd, files, &failed)
	total, slots := int64(len(items))+files.Failed(), 0
	for verdict := range c.Verify(ctx, stored, depth) {
		path, untried := items[0].Path, errors.Is(verdict.Err, client.ErrUnverified) && verdict.N == 0
		if isTimed {
			at = bulk.Position{Nth: at.Nth + 1, Of: len(stored)}
		}
		if client.CodeOf(verdict.Err) == client.Denied {
			return failed.stoppedBy(verdict.Err) // The same for every file.
		} else if errors.Is(verdict.Err, context.Canceled) {
			return failed.stoppedBy(fmt.Errorf("interrupted, with %d of %d files still to verify", len(items), total))
		} else if (untried || errors.Is(verdict.Err, client.ErrNoKeeper)) && !wantsJSON(cmd) {
			return failed.stoppedBy(fmt.Errorf("stopped, with %d of %d files still to verify: %w", len(items), total, verdict.Err))
		} else if err := printVerdict(cmd, items[0], at, verdict); err != nil {
			return failed.stoppedBy(err)
		} else if ctx.Err() == nil && out.Flush() != nil {
			return nil // The deferred flush gives the error.
		}
		if items, slots = items[1:], slots+verdict.Proved; untried {
			failed.add(path, verdict.Err)
		} else if verdict.Err != nil {
			failed.tell(cmd.ErrOrStderr(), path, verdict.Err, total)
		}
	}
	if tellUnstored(cmd, files, &failed); failed.count == 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "All %d slots were proved.\n", slots)
	}
	return failed.err(total)
}

func printVerdict(cmd *cobra.Command, item bulk.Item, at bulk.Position, v client.Verdict) error {
	line := struct {
		Path       string      `json:"path"`
		RawPath    []byte      `json:"raw_path,omitempty"`
		VerifyOnly bool        `json:"verify_only,omitempty"`
		Term       client.Term `json:"term,omitempty"`
		client.Verdict
		*failure
		bulk.Position
	}{Path: item.Path, RawPath: bulk.RawPath(item.Path), VerifyOnly: item.VerifyOnly, Term: item.Term, Verdict: v, Position: at}
	word, details := "ok", ""
	if v.Err != nil {
		line.failure, word = new(failureOf(v.Err)), "FAILED"
	}
	for _, s := range v.Unproved {
		details += fmt.Sprintf("        slot %d on %s: %s\n", s.Index, s.Host.Short(), s.Reason)
	}
	return printResult(cmd, line, "%-6s  %d/%d  %s\n%s", word, v.Proved, v.N, item.Path, details)
}
