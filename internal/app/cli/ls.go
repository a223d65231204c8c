package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func newLs() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ls [-l] [NAME[/PREFIX]]",
		Short: "List a name's files, or this operator's names",
		Long: `List the sizes and paths of a name's files, or with no argument this operator's names.

A NAME is LABEL~OWNER, as "holdfast put --name" prints it. For one of your own the LABEL
is enough. NAME@N is version N, which never changes and can be read with no keeper.
NAME@2027-01-02 is the last version that was made by the end of that day, in UTC.

If no keeper answers, the highest committed version that hosts have is listed, with a warning.
If a part of the listing cannot be read, the rest is listed, its range is reported, and the exit is 4.`,
		Example: `  holdfast ls
  holdfast ls mainnet-era@12/mainnet-018`,
		Args: cobra.MaximumNArgs(1),
	}
	flags, hosts := addClientFlags(cmd), addHostFlag(cmd)
	long := cmd.Flags().BoolP("long", "l", false, "also show when each file was read for its store, its content ID, and when it ends if it has a term")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return flags.run(cmd, func(ctx context.Context, c *client.Client) error {
			if len(args) == 0 {
				return listNames(ctx, cmd, c)
			}
			return listFiles(ctx, cmd, c, args[0], *long)
		}, client.WithHosts(*hosts...))
	}
	return cmd
}

func listNames(ctx context.Context, cmd *cobra.Command, c *client.Client) error {
	names, err := c.Names(ctx)
	for _, n := range names {
		note := ""
		if n.NeedsResume {
			note = "  (the highest found: run `holdfast name resume " + n.Label + "`)"
		}
		err = cmp.Or(err, printResult(cmd, n, "%s  version %d%s\n", n.Name, n.Version, note))
		tellSkipped(cmd, n.Name, n.Skipped)
	}
	return err
}

func listFiles(ctx context.Context, cmd *cobra.Command, c *client.Client, arg string, long bool) error {
	name, prefix, err := openName(c, arg)
	if err != nil {
		return err
	}
	version, err := latestOrHighest(ctx, cmd, c, name)
	if err != nil {
		return err
	} else if !name.IsPinned() && version.Version() >= slot.ResumeStep {
		skipped, _ := name.Skipped(client.WithoutRetries(ctx)) // Only keepers can tell, and the listing is good without them.
		tellSkipped(cmd, name.String(), skipped)
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	var gaps client.Gaps
	for object, err := range version.List(ctx, client.ListOptions{Prefix: prefix}) {
		if err == nil {
			err = printObject(out, version, object, wantsJSON(cmd), long)
		}
		if err := gaps.Note(err); err != nil {
			return afterGaps(cmd, gaps, cmp.Or(err, out.Flush()))
		}
	}
	return afterGaps(cmd, gaps, out.Flush())
}

// latestOrHighest settles for the highest version that hosts have only if no keeper runs. While some lack a quorum, others may be taking writes.
func latestOrHighest(ctx context.Context, cmd *cobra.Command, c *client.Client, name *client.Name) (*client.Snapshot, error) {
	if name.IsPinned() {
		return name.Snapshot(ctx)
	}
	version, err := name.Snapshot(client.WithoutRetries(ctx))
	keepersGone := errors.Is(err, client.ErrNoKeeper) && c.Echo(ctx) != nil
	if bulk.MayPassLater(err) && !keepersGone {
		version, err = name.Snapshot(ctx)
	}
	if !errors.Is(err, client.ErrNoKeeper) {
		return version, err
	}
	version, hostsErr := name.Highest(ctx)
	if errors.Is(hostsErr, client.ErrNoKeeper) {
		return nil, err
	} else if hostsErr != nil {
		return nil, fmt.Errorf("%w. The hosts were asked instead: %v", err, hostsErr)
	} else if !keepersGone {
		return nil, fmt.Errorf("%w. The highest version found is %d, which can be read as %v@%[2]d", err, version.Version(), name)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: no keeper answers, so this is the highest version that hosts have shown, and may not be the latest: %v@%d\n", name, version.Version())
	return version, nil
}

func printObject(w io.Writer, version *client.Snapshot, object client.Object, asJSON, long bool) error {
	var modified time.Time
	details := ""
	term, ends := object.Content.Term()
	if long {
		modified = object.Modified.UTC().Truncate(time.Second)
		details = modified.Format(time.RFC3339) + "  " + bulk.IDColumn(object.Content.Stored().CID) + "  "
	}
	if long && term.IsTemporary() {
		details += "(ends " + ends.Format(time.RFC3339) + ")  "
	}
	if !asJSON {
		_, err := fmt.Fprintf(w, "%14d  %s%s\n", object.Content.Size(), details, printable(object.Key))
		return err
	}
	return writeJSON(w, struct {
		Path    string           `json:"path"`
		RawPath []byte           `json:"raw_path,omitempty"`
		Size    int64            `json:"size"`
		CID     client.ContentID `json:"cid,omitzero"`
		Version uint64           `json:"version"`
		Time    time.Time        `json:"time,omitzero"`
		Term    client.Term      `json:"term,omitempty"`
		Ends    time.Time        `json:"ends,omitzero"`
	}{object.Key, bulk.RawPath(object.Key), object.Content.Size(), object.Content.Stored().CID, version.Version(), modified, term, ends})
}

// printable quotes a key that could break a line or steer a terminal.
func printable(key string) string {
	if !utf8.ValidString(key) || strings.HasPrefix(key, `"`) || strings.ContainsFunc(key, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return strconv.Quote(key)
	}
	return key
}

func tellSkipped(cmd *cobra.Command, name string, skipped []client.VersionRange) {
	for _, r := range skipped {
		fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: the name was resumed without the forgotten %v, and may lack their files. Read them as %s@%d\n", r, name, r.Last)
	}
}
