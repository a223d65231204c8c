package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
)

// These three commands are drill promises in pieces, for a swarm on many
// machines. They never talk to each other, and none of them runs holdfast.

func newPromisesLoad(c *common) *cobra.Command {
	o := promises.Full()
	var config operator.Config
	var path string
	cmd := &cobra.Command{
		Use:         "load --config FILE --record FILE",
		Short:       "Store and fetch on a running swarm, and record what was sent and got",
		Example:     "  drill promises load --config operator.toml --record load.jsonl",
		Annotations: withoutHoldfast,
		Args:        cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return recording(path, func(w *record.Writer) error {
				config.Seed, config.Stores, config.Fetches, config.Record = c.seed, o.Stores, o.Fetches, w
				clients, err := operator.Open(cmd.Context(), config)
				if err != nil {
					return err
				}
				defer clients.Close()
				cmd.PrintErrf("seed %d: loading for %d deadlines of %v\n", c.seed, o.Least.Deadlines, clients.Deadline())
				return clients.Run(cmd.Context(), o.Least, nil)
			})
		},
	}
	cmd.Flags().StringVar(&config.Client, "config", "", "an operator's config `file`")
	cmd.Flags().StringVar(&config.Gateway, "gateway", "", "also use the gateway at this `URL`")
	cmd.Flags().StringVar(&path, "record", "", "append the record to this `file`")
	addLoadFlags(cmd, &o)
	cmd.MarkFlagRequired("config")
	cmd.MarkFlagRequired("record")
	return cmd
}

func newPromisesWatch(c *common) *cobra.Command {
	var path string
	machine, _ := os.Hostname()
	cmd := &cobra.Command{
		Use:   "watch --dir HOSTS --record FILE",
		Short: "Record the good slots on the disks of the hosts under a folder, until interrupted",
		Long: `Watch records the good slots on the disks of the hosts under a folder, until it is
interrupted. After a power cut, start it again with the same record before the hosts.`,
		Example:     "  drill promises watch --dir /srv/hosts --record watch.jsonl",
		Annotations: withoutHoldfast,
		Args:        cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.dir == "" {
				return errors.New("name the hosts' folder with --dir")
			}
			return recording(path, func(w *record.Writer) error { return promises.Watch(cmd.Context(), c.dir, machine, w) })
		},
	}
	cmd.Flags().StringVar(&path, "record", "", "append the record to this `file`")
	cmd.Flags().StringVar(&machine, "machine", machine, "this machine's `name` in the timeline of faults")
	cmd.MarkFlagRequired("record")
	return cmd
}

func newPromisesJudge() *cobra.Command {
	var timeline string
	var skew time.Duration
	var most int
	cmd := &cobra.Command{
		Use:         "judge RECORD...",
		Short:       "Judge records against every promise",
		Example:     "  drill promises judge load.jsonl */watch.jsonl --faults timeline.txt --skew 1s",
		Annotations: withoutHoldfast,
		Args:        cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			r, err := readRecords(cmd, paths, timeline)
			if err != nil {
				return err
			}
			v, err := verdict.Judge(r, skew)
			if err != nil {
				return err
			}
			v.Explain(cmd.OutOrStdout(), most)
			if len(v.Broken()) > 0 {
				return errors.New("promises were broken")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&timeline, "faults", "", "the timeline `file` of faults that were injected from outside")
	cmd.Flags().DurationVar(&skew, "skew", 0, "the most that the machines' clocks, or the timeline's times, may be off by")
	cmd.Flags().IntVar(&most, "most", 10, "violations to show of each promise")
	return cmd
}

// readRecords joins some records, and a timeline of faults if one is named.
func readRecords(cmd *cobra.Command, paths []string, timeline string) (*record.Record, error) {
	r, torn, err := record.Read(paths...)
	if torn > 0 {
		cmd.PrintErrf("skipped %d torn lines\n", torn)
	}
	if err != nil || timeline == "" {
		return r, err
	}
	file, err := os.Open(timeline)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := r.AddTimeline(file); err != nil {
		return nil, fmt.Errorf("%s: %w", timeline, err)
	}
	return r, nil
}
