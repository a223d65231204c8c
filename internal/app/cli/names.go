package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/bulk"
)

// This file has what put, get, stat and verify do with --name.

func addNameFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("name", "", "the files of this `name`; NAME@N for version N, and NAME/PREFIX for the paths that begin so")
}

// openName opens what NAME[/PREFIX] gives.
func openName(c *client.Client, arg string) (_ *client.Name, prefix string, _ error) {
	text, prefix, _ := strings.Cut(arg, "/")
	name, err := c.OpenName(text)
	return name, prefix, err
}

func putName(ctx context.Context, cmd *cobra.Command, c *client.Client, job *bulk.Store, paths []string, arg string, o putOptions) error {
	name, folder, err := openName(c, arg)
	if err = cmp.Or(err, checkFolder(folder, paths)); err != nil {
		return err
	} else if o.mirror && strings.HasSuffix(arg, "/") { // as when a script's variable is empty
		return usagef("%q ends in a slash, so a folder may be missing: to mirror all of %q, give just that", arg, strings.TrimRight(arg, "/"))
	}
	folder = strings.TrimSuffix(folder, "/")
	var version uint64
	var removed []string
	err = reportStores(cmd, job, o, func() (err error) {
		if o.mirror {
			removed, version, err = job.Mirror(ctx, c, name, folder, paths)
		} else {
			version, err = job.Publish(ctx, c, name, folder, paths)
		}
		return err
	})
	if version == 0 {
		return err
	}
	return cmp.Or(err, printRemoved(cmd, name, removed, version), printVersion(cmd, name, version))
}

// checkFolder refuses what follows the label of `put --name`, if no restore could make it.
func checkFolder(folder string, paths []string) error {
	const longestStep = 255 // bytes, on most disks
	plain, endsInSlash := strings.CutSuffix(folder, "/")
	switch {
	case plain == "":
	case plain == "." || !fs.ValidPath(plain):
		return usagef("%q is not a plain path within a name", plain)
	case slices.ContainsFunc(strings.Split(plain, "/"), func(step string) bool { return len(step) > longestStep }):
		return usagef("%.80q could not be restored, since a step of it has over %d bytes", plain, longestStep)
	case slices.Contains(paths, bulk.Stdin) && (endsInSlash || len(paths) > 1):
		return usagef("%q cannot be both a folder and the path of standard input: store that by itself, as LABEL/PATH", plain)
	}
	return nil
}

type nameAndVersion struct {
	Name    string `json:"name"`
	Version uint64 `json:"version"`
}

// readName returns the version that NAME[/PREFIX] gives. It tries until ctx's deadline, if it has one.
func readName(ctx context.Context, c *client.Client, arg string) (_ *client.Snapshot, prefix string, _ error) {
	name, prefix, err := openName(c, arg)
	if err != nil {
		return nil, "", err
	}
	version, err := bulk.UntilDeadline(ctx, func() (*client.Snapshot, error) { return name.Snapshot(ctx) })
	if errors.Is(err, client.ErrNoKeeper) && !name.IsPinned() {
		err = fmt.Errorf("%w. Only keepers know the latest version, but `holdfast ls NAME` finds the highest, which can be restored as NAME@N", err)
	}
	return version, prefix, err
}

func getName(ctx context.Context, cmd *cobra.Command, job *bulk.NameRestore, arg string, quiet bool) (err error) {
	if job.Version, job.Prefix, err = readName(ctx, job.Client, arg); err != nil {
		return err
	}
	job.Moved = func(moved bulk.Moved) {
		fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: the name has %s as both a file and a folder: the later is restored there, and the earlier as %s\n", printable(moved.From), printable(moved.To))
	}
	job.LeftOver = func(path string) {
		_ = printResult(cmd, struct { // The command fails in any case.
			Path    string `json:"path"`
			RawPath []byte `json:"raw_path,omitempty"`
			Code    string `json:"code"`
			Cause   string `json:"cause"`
			Error   string `json:"error"`
		}{path, bulk.RawPath(path), "failed", "left_over", "another version has it, and this one lacks it"}, "left over  %s\n", printable(path))
	}
	var gaps client.Gaps
	err = reportRestores(cmd, job.Restore, bulk.List{}, quiet, func() (err error) {
		gaps, err = job.Run(ctx)
		return err
	})
	return afterGaps(cmd, gaps, err)
}

// nameReport is what `stat --name` prints. Its state and slots are those of the file that is worst off.
type nameReport struct {
	nameAndVersion
	Files int64               `json:"files"`
	Size  int64               `json:"size"`
	State string              `json:"state"`
	K     int                 `json:"k"`
	N     int                 `json:"n"`
	Worst string              `json:"worst"`
	Slots []client.SlotReport `json:"slots"`
	// Term and Ends are those of the first of the files to end. Cause says that some have.
	Term  client.Term `json:"term,omitempty"`
	Ends  time.Time   `json:"ends,omitzero"`
	Cause string      `json:"cause,omitempty"`

	holdings []client.Holding
	gaps     client.Gaps
}

// surveyName fills in what the listing of NAME[/PREFIX] says.
func surveyName(ctx context.Context, c *client.Client, arg string) (r nameReport, _ error) {
	name, prefix, err := openName(c, arg)
	if err != nil {
		return r, err
	}
	version, err := name.Snapshot(ctx)
	if err != nil {
		return r, err
	}
	r.nameAndVersion = nameAndVersion{name.String(), version.Version()}
	r.holdings, r.Files, r.Size, err = version.Holdings(ctx, prefix)
	if r.gaps, err = splitGaps(err); err != nil || len(r.gaps) > 0 {
		return r, err
	}
	return r, bulk.CheckMatched(version, prefix, r.Files)
}

func pathOf(h client.Holding) string { return cmp.Or(h.Key, "(the listing)") }

// holdingsOf returns the stored files that NAME[/PREFIX] needs, to be verified.
func holdingsOf(ctx context.Context, c *client.Client, arg string) (list bulk.List, _ client.Gaps, _ error) {
	r, err := surveyName(ctx, c, arg)
	for _, h := range r.holdings {
		list.Items = append(list.Items, bulk.Item{Path: pathOf(h), CID: h.CID, Root: h.Root, Term: h.Term, VerifyOnly: !h.IsObject})
	}
	return list, r.gaps, err
}

func statName(cmd *cobra.Command, c *client.Client, arg string) error {
	r, err := surveyName(cmd.Context(), c, arg)
	if err != nil {
		return err
	}
	h, worst, expired := c.StatWorst(cmd.Context(), r.holdings)
	if expired != nil && !errors.Is(expired, client.ErrExpired) {
		return expired
	}
	r.Cause = api.PublicCause(expired)
	for _, h := range r.holdings {
		if h.Term.IsTemporary() && (!r.Term.IsTemporary() || h.Ends.Before(r.Ends)) {
			r.Term, r.Ends = h.Term, h.Ends
		}
	}
	c.AddFullReads(cmd.Context(), worst.Slots)
	r.State, r.K, r.N, r.Worst, r.Slots = worst.State, worst.K, worst.N, pathOf(h), worst.Slots
	if len(r.gaps) > 0 && r.State != api.FileLost { // whatever the keepers make of its slots
		r.State = api.FileUnavailable
	}
	err = printResult(cmd, r, "%s@%d\n%s: %d files of %d bytes, in %d stored files. The one that is worst off has %s:\n%s",
		r.Name, r.Version, r.State, r.Files, r.Size, len(r.holdings), printable(r.Worst), describeFile(worst, time.Now()))
	if r.Term.IsTemporary() && !wantsJSON(cmd) {
		fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: some of the files are temporary, and the first ends at %s\n", r.Ends.Format(time.RFC3339))
	}
	if err == nil && expired != nil && len(r.gaps) == 0 {
		return itemized{expired}
	}
	return afterGaps(cmd, r.gaps, err)
}
