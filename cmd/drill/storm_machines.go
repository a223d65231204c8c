package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/usage"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// These commands are drill storm in pieces, for a swarm on many machines. They
// never talk to each other, and none of them runs holdfast.

func newPiece(use, short string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Annotations: withoutHoldfast, Args: cobra.NoArgs}
}

// withArchive has cmd run with a client's config and the archive that its flags name.
// Any machine can work out the same files, so no list is passed around.
func withArchive(cmd *cobra.Command, c *common, run func(configPath string, mix load.Mix, archive []load.File) error) *cobra.Command {
	least, mean := 64*unit.KiB, 2*unit.MiB
	path := cmd.Flags().String("config", "", "an operator's config `file`")
	files := cmd.Flags().Int("files", 0, "in the whole archive, besides the large ones")
	large := cmd.Flags().Int("large-files", 0, "further files of 8 to 16 MiB, as in the target's mix")
	cmd.Flags().Var(&least, "min-size", "of a file")
	cmd.Flags().Var(&mean, "mean-size", "of a file")
	cmd.MarkFlagRequired("config")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") || *files <= 0 || *large < 0 || least <= 0 || mean < least {
			return errors.New("name the archive with --seed, --files, and a --mean-size of at least --min-size: the same on every machine")
		}
		mix := load.MixWithMean(int64(least), int64(mean))
		rng := load.NewRand(c.seed, 0)
		archive := append(mix.Unnamed(rng, *files), promises.LargeFiles.Unnamed(rng, *large)...)
		rng.Shuffle(len(archive), func(i, j int) { archive[i], archive[j] = archive[j], archive[i] })
		return run(*path, mix, archive)
	}
	return cmd
}

func addRecordFlag(cmd *cobra.Command) (path *string) {
	defer cmd.MarkFlagRequired("record")
	return cmd.Flags().String("record", "", "append the record to this `file`")
}

func newStormFill(c *common) *cobra.Command {
	cmd := newPiece("fill", "Store an archive, or a part of it, in a running swarm")
	part := cmd.Flags().Int("part", 1, "the part to store, counting from 1")
	parts := cmd.Flags().Int("parts", 1, "into which the archive is split")
	atOnce := cmd.Flags().Int("at-once", 32, "stores under way")
	return withArchive(cmd, c, func(configPath string, _ load.Mix, archive []load.File) error {
		if *part < 1 || *part > *parts || *atOnce < 1 {
			return errors.New("--part lies between 1 and --parts, and --at-once above zero")
		}
		endpoint, err := operator.OpenClient(configPath)
		if err != nil {
			return err
		}
		defer endpoint.Close()
		edge := func(part int) int { return len(archive) * part / *parts }
		own := archive[edge(*part-1):edge(*part)]
		return operator.Fill(cmd.Context(), endpoint, own, *atOnce, math.MaxInt64, newLog(cmd))
	})
}

func newStormPlay(c *common) *cobra.Command {
	cmd := newPiece("play", "Fetch, store and restore as operators do, until interrupted")
	t := operator.StormTraffic{Seed: rand.Uint64()} // which no other operator shares
	largest := 256 * unit.KiB
	cmd.Flags().Float64Var(&t.Fetches, "fetches", 0, "a second, of the archive's files by Zipf's law")
	cmd.Flags().Float64Var(&t.Stores, "stores", 0, "a second, of new files")
	cmd.Flags().Var(&largest, "max-size", "of a file that those fetch or store")
	// --restore measures a restore during the storm: the slowest had 0.82 and 0.87 of its link. It is off because it fills this
	// machine's link. Turn it on for machines whose link is like a host's. See journal/storm-on-real-machines.md.
	restore := cmd.Flags().Bool("restore", false, "also fetch files of any size, as fast as the link allows")
	cmd.Flags().DurationVar(&t.FetchTimeout, "fetch-timeout", 5*time.Minute, "after which a fetch has failed")
	path := addRecordFlag(cmd)
	return withArchive(cmd, c, func(configPath string, mix load.Mix, archive []load.File) (err error) {
		if int64(largest) < mix.Min {
			return errors.New("--max-size must be at least --min-size")
		}
		t.Archive, t.FetchMax, t.StoreMix = archive, int64(largest), load.Mix{Min: mix.Min, Max: min(mix.Max, int64(largest))}
		if t.Endpoint, err = operator.OpenClient(configPath); err != nil {
			return err
		}
		defer t.Endpoint.Close()
		if *restore {
			t.Restores, t.RestoreTimeout = []*operator.Restore{{Endpoint: t.Endpoint, Name: fmt.Sprint(t.Seed)}}, t.FetchTimeout
		}
		return recording(*path, func(w *record.Writer) error {
			t.Record = w
			var playing sync.WaitGroup
			playing.Go(func() { t.Play(cmd.Context()) })
			for load.Sleep(cmd.Context(), time.Second) == nil {
				t.NoteRestores()
			}
			playing.Wait()
			return nil
		})
	})
}

func newStormWatch(c *common) *cobra.Command {
	cmd := newPiece("watch", "Record who holds the archive's slots and when they are proved, until interrupted")
	path := addRecordFlag(cmd)
	names := cmd.Flags().String("names", "", "keep the archive's content IDs in this `file`, since to work them out takes a core a second for each GB")
	return withArchive(cmd, c, func(configPath string, _ load.Mix, archive []load.File) (err error) {
		if *names != "" {
			if archive, err = load.NamedOnce(archive, *names); err != nil {
				return err
			}
		}
		return recording(*path, func(w *record.Writer) error {
			clients, err := operator.Open(cmd.Context(), operator.Config{Client: configPath, Record: w})
			if err != nil {
				return err
			}
			defer clients.Close()
			return clients.Watch(cmd.Context(), archive, newLog(cmd))
		})
	})
}

func newStormSample() *cobra.Command {
	cmd := newPiece("sample", "Record the CPU and memory of each role on this machine, until interrupted")
	machine, _ := os.Hostname()
	cmd.Flags().StringVar(&machine, "machine", machine, "this machine's `name`")
	every := cmd.Flags().Duration("every", 10*time.Second, "between samples")
	host := cmd.Flags().String("host", "", "also record, four times a second, what the host in this `folder` is doing")
	path := addRecordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return recording(*path, func(w *record.Writer) error {
			sampling, ctx := errgroup.WithContext(cmd.Context())
			sampling.Go(func() error { return usage.Sample(ctx, machine, *every, w) })
			if *host != "" {
				sampling.Go(func() error { return usage.Follow(ctx, *host, true, time.Second/4, w) })
			}
			return sampling.Wait()
		})
	}
	return cmd
}

func newStormLie(c *common) *cobra.Command {
	vices := map[string]liar.Vice{
		"none": liar.Honest, "forge": liar.Forge, "stall": liar.Stall, "garble": liar.Garble, "trickle": liar.Trickle, "sabotage": liar.Sabotage,
	}
	cmd := newPiece("lie --dir HOST --network FOLDER", "Stand in front of a host, and spoil or delay its answers")
	network := cmd.Flags().String("network", "", "the `folder` that holdfast init made")
	vice := cmd.Flags().String("vice", "none", "forge or stall proofs; garble or trickle reads; sabotage rebuilds")
	delay := cmd.Flags().Duration("delay", 0, "before every answer")
	path := cmd.Flags().String("record", "", "append its wrong answers to this `file`")
	cmd.MarkFlagRequired("network")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		chosen, known := vices[*vice]
		if !known {
			return fmt.Errorf("unknown vice %q: see --help", *vice)
		}
		lie := func(w *record.Writer) error {
			return promises.Lie(cmd.Context(), c.dir, *network, liar.Conduct{Vice: chosen, Delay: *delay}, w)
		}
		if *path == "" {
			return lie(nil)
		}
		return recording(*path, lie)
	}
	return cmd
}

func newStormJudge() *cobra.Command {
	cmd := newPiece("judge [--faults TIMELINE] RECORD...", "Print a storm's figures from its records")
	var link unit.Rate
	path := cmd.Flags().String("faults", "", "the timeline `file` of what was done from outside")
	cmd.Flags().Var(&link, "link", "of a host and of a restore, if they were capped")
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(cmd *cobra.Command, records []string) error {
		r, err := readRecords(cmd, records, *path)
		if err != nil {
			return err
		}
		r.Storms = append(r.Storms, record.Storm{Link: link})
		figures, err := verdict.JudgeStorm(r)
		if figures != nil {
			printUsage(cmd.OutOrStdout(), r.Usage, figures)
			figures.Print(cmd.OutOrStdout())
		}
		return err
	}
	return cmd
}

func printUsage(w io.Writer, samples []record.Usage, s *verdict.Storm) {
	edges := []record.Time{0, s.Calm, s.During.From, s.During.To}
	for i, phase := range []string{"before the calm", "calm", "storm"} {
		if len(samples) > 0 {
			fmt.Fprintf(w, "%s:\n", phase)
			usage.Print(w, samples, record.Span{From: edges[i], To: edges[i+1]})
		}
	}
}
