package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
)

func newStat() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stat {CID... | --name NAME[/PREFIX]}",
		Short: "Show where a file's slots are, and when each last passed a proof",
		Long: `Show where a file's slots are, and when each last passed a proof.

A slot is held while its host answers and its proofs are on time. A file is whole with
all n slots held, and repairing with k or more. With fewer it is unavailable, or lost
if over n-k of its slots are. A file of over 256 MiB is in parts, each with slots of
its own. They are listed, and its state and slots are those of the worst. A part's ID
may be given too.

A proof samples a few cells, so small damage can last until the host next reads the slot
in full. When it last did is the host's own word, and is not known after it restarts.
"holdfast verify" checks every byte now.

Anyone who may store can claim a content ID for other bytes. If an ID has several
roots, each is listed, and they are read in full until the file's own is found.
So is an only root that seems readable, unless it was stored or read with this config.
Such roots are remembered beside the config, in a file that ends in ".roots".

A file that has both permanent and temporary copies is reported on by the permanent ones, unless
--keep is given. A report on a temporary copy says when it ends.

With --name it reports on the worst off of the files that the name needs, its listing's too.`,
		Example: `  holdfast stat bafkr4if...`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("name") {
				return cobra.NoArgs(cmd, args)
			}
			return cobra.MinimumNArgs(1)(cmd, args)
		},
	}
	config := addConfigFlag(cmd)
	// --read shows that the file can be read and is genuine, whatever roots are remembered. It is off because it downloads the
	// whole file. Turn it on when a root is in doubt. The gain was not measured. See journal/health-belongs-to-a-root.md.
	read := cmd.Flags().Bool("read", false, "read each file in full, to check that it is what its ID names")
	name, term := addNameFlag(cmd), addKeepFlag(cmd, "report on the temporary copies of this term, if there are any")
	cmd.MarkFlagsMutuallyExclusive("name", "read", "keep")
	cmd.RunE = func(cmd *cobra.Command, ids []string) error {
		c, err := openClient(config)
		if err != nil {
			return err
		}
		defer c.Close()
		if len(ids) == 0 {
			return statName(cmd, c, *name)
		}
		report := c.Stat
		if *read {
			report = c.ReadAndStat
		} else if term.IsTemporary() {
			report = func(ctx context.Context, cid client.ContentID) (client.FileReport, error) {
				return c.StatStored(ctx, client.Stored{CID: cid, Term: *term})
			}
		}
		var failed failures
		for _, id := range ids {
			if err := stat(cmd, c, report, id); err != nil {
				failed.tell(cmd.ErrOrStderr(), id, err, int64(len(ids)))
			}
		}
		return failed.err(int64(len(ids)))
	}
	return cmd
}

func stat(cmd *cobra.Command, c *client.Client, reportOn func(context.Context, client.ContentID) (client.FileReport, error), id string) error {
	var report client.FileReport
	cid, err := client.ParseContentID(id)
	if err == nil {
		report, err = reportOn(cmd.Context(), cid)
	}
	switch {
	case err == nil:
		c.AddFullReads(cmd.Context(), report.Slots)
		return printResult(cmd, report, "%s", describeFile(report, time.Now()))
	case wantsJSON(cmd):
		return errors.Join(err, printJSON(cmd, struct {
			CID string `json:"cid"`
			failure
		}{id, failureOf(err)}))
	}
	return err
}

func describeFile(r client.FileReport, now time.Time) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v\n%s: %d bytes in %d slots, any %d of which give it back\n", r.CID, r.State, r.Size, r.N, r.K)
	if r.Term.IsTemporary() {
		fmt.Fprintf(&text, "This copy is temporary. It was stored for %v, and may be gone after %s.\n", r.Term, r.Ends.Format(time.RFC3339))
	}
	if r.Genuine == nil {
		fmt.Fprintln(&text, "This is the state of the slots that are stored under that ID. --read also downloads the file, and checks it.")
	} else if !*r.Genuine {
		fmt.Fprintln(&text, "This copy is false or wrongly encoded, and no repair will mend that. Store the file again.")
	}
	describeParts(&text, r.Parts)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  SLOT\tHOST\tSTATE\tLAST PROOF\tLAST READ IN FULL")
	ago := func(t time.Time) string { return fmt.Sprintf("%v ago", max(now.Sub(t), 0).Round(time.Second)) }
	for _, s := range r.Slots {
		proved, read := "not known", "not known"
		if !s.LastProof.IsZero() {
			proved = ago(s.LastProof)
		}
		if s.FullRead != nil {
			read = ago(s.FullRead.Time) + ", says the " + s.FullRead.WordOf
		}
		if s.WrittenOff {
			s.State += ", written off"
		}
		fmt.Fprintf(table, "  %d\t%s\t%s\t%s\t%s\n", s.Index, s.Host.Short(), s.State, proved, read)
	}
	table.Flush()
	if len(r.Roots) > 0 {
		fmt.Fprintln(table, "  ROOT\tBYTES\tSTATE\tCONTENT")
	}
	for _, root := range r.Roots {
		content := "not read"
		if root.Genuine != nil {
			content = map[bool]string{true: "genuine", false: "false"}[*root.Genuine]
		}
		fmt.Fprintf(table, "  %.16s\t%d\t%s\t%s\n", root.Root, root.Size, root.State, content)
	}
	table.Flush()
	if r.MoreRoots > 0 {
		fmt.Fprintf(&text, "  and %d more\n", r.MoreRoots)
	}
	return text.String()
}

func describeParts(w io.Writer, parts []client.PartReport) {
	if len(parts) == 0 {
		return
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  PART\tOFFSET\tBYTES\tSTATE\tID")
	for i, part := range parts {
		fmt.Fprintf(table, "  %d\t%d\t%d\t%s\t%v\n", i+1, part.Offset, part.Size, part.State, part.CID)
	}
	table.Flush()
	fmt.Fprintln(w, "Each part has slots of its own, and so has their list. These are the worst off:")
}
