package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/field"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/storm"
	"github.com/ferrowood/holdfast/internal/unit"
)

// These commands are drill storm in pieces, for a swarm on many machines. They
// never talk to each other, and none of them runs holdfast.

func newPiece(use, short string) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Annotations: withoutHoldfast, Args: cobra.NoArgs}
}

// withArchive has cmd run with a client's config and the archive that its flags name.
func withArchive(cmd *cobra.Command, c *common, run func(configPath string, a field.Archive) error) *cobra.Command {
	least, mean := 64*unit.KiB, 2*unit.MiB
	path := cmd.Flags().String("config", "", "an operator's config `file`")
	files := cmd.Flags().Int("files", 0, "in the whole archive")
	cmd.Flags().Var(&least, "min-size", "of a file")
	cmd.Flags().Var(&mean, "mean-size", "of a file")
	cmd.MarkFlagRequired("config")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("seed") || *files <= 0 || least <= 0 || mean < least {
			return errors.New("name the archive with --seed, --files, and a --mean-size of at least --min-size: the same on every machine")
		}
		return run(*path, field.Archive{Seed: c.seed, Files: *files, Mix: load.MixWithMean(int64(least), int64(mean))})
	}
	return cmd
}

// addRecordFlag returns a function that runs another with the record open.
func addRecordFlag(cmd *cobra.Command) func(func(*field.Recorder) error) error {
	path := cmd.Flags().String("record", "", "append the record to this `file`")
	cmd.MarkFlagRequired("record")
	return func(run func(*field.Recorder) error) error {
		file, err := os.OpenFile(*path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		record := field.NewRecorder(file)
		return errors.Join(run(record), record.Err(), file.Close())
	}
}

func newStormFill(c *common) *cobra.Command {
	cmd := newPiece("fill", "Store an archive, or a part of it, in a running swarm")
	part := cmd.Flags().Int("part", 1, "the part to store, counting from 1")
	parts := cmd.Flags().Int("parts", 1, "into which the archive is split")
	atOnce := cmd.Flags().Int("at-once", 32, "stores under way")
	return withArchive(cmd, c, func(configPath string, a field.Archive) error {
		if *part < 1 || *part > *parts || *atOnce < 1 {
			return errors.New("--part lies between 1 and --parts, and --at-once above zero")
		}
		swarm, err := client.Open(configPath)
		if err != nil {
			return err
		}
		defer swarm.Close()
		return a.Fill(cmd.Context(), swarm, *part-1, *parts, *atOnce, log.New(cmd.ErrOrStderr(), "", log.Ltime))
	})
}

func newStormPlay(c *common) *cobra.Command {
	cmd := newPiece("play", "Fetch, store and restore as operators do, until interrupted")
	var o field.Operator
	largest := 256 * unit.KiB
	cmd.Flags().Float64Var(&o.Fetches, "fetches", 0, "a second, of the archive's files by Zipf's law")
	cmd.Flags().Float64Var(&o.Stores, "stores", 0, "a second, of new files")
	cmd.Flags().Var(&largest, "max-size", "of a file that those fetch or store")
	cmd.Flags().BoolVar(&o.Restore, "restore", false, "also fetch files of any size, as fast as the link allows")
	cmd.Flags().DurationVar(&o.Patience, "patience", 5*time.Minute, "after which a fetch has failed")
	recording := addRecordFlag(cmd)
	return withArchive(cmd, c, func(configPath string, a field.Archive) (err error) {
		if o.Archive, o.Largest = a, int64(largest); o.Largest < a.Mix.Min {
			return errors.New("--max-size must be at least --min-size")
		}
		if o.Client, err = client.Open(configPath); err != nil {
			return err
		}
		defer o.Client.Close()
		return recording(func(record *field.Recorder) error {
			o.Record = record
			o.Play(cmd.Context())
			return nil
		})
	})
}

func newStormWatch(c *common) *cobra.Command {
	cmd := newPiece("watch", "Record who holds the archive's slots and when they are proved, until interrupted")
	recording := addRecordFlag(cmd)
	return withArchive(cmd, c, func(configPath string, a field.Archive) error {
		cfg, err := config.LoadClient(configPath)
		if err != nil {
			return err
		}
		return recording(func(record *field.Recorder) error {
			return field.Watch(cmd.Context(), cfg, a, record, log.New(cmd.ErrOrStderr(), "", log.Ltime))
		})
	})
}

func newStormSample() *cobra.Command {
	cmd := newPiece("sample", "Record the CPU and memory of each role on this machine, until interrupted")
	machine, _ := os.Hostname()
	cmd.Flags().StringVar(&machine, "machine", machine, "this machine's `name`")
	every := cmd.Flags().Duration("every", 10*time.Second, "between samples")
	recording := addRecordFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return recording(func(record *field.Recorder) error { return field.Sample(cmd.Context(), machine, *every, record) })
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
	cmd.MarkFlagRequired("network")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		chosen, known := vices[*vice]
		if !known {
			return fmt.Errorf("unknown vice %q: see --help", *vice)
		}
		return field.Lie(cmd.Context(), c.dir, *network, liar.Conduct{Vice: chosen, Delay: *delay})
	}
	return cmd
}

func newStormJudge() *cobra.Command {
	cmd := newPiece("judge --faults TIMELINE RECORD...", "Print a storm's figures from its records")
	var link unit.Rate
	path := cmd.Flags().String("faults", "", "the timeline `file` of what was done from outside")
	cmd.Flags().Var(&link, "link", "of a host and of a restore, if they were capped")
	cmd.MarkFlagRequired("faults")
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(cmd *cobra.Command, records []string) error {
		events, err := field.Read(records...)
		if err != nil {
			return err
		}
		faults, err := os.Open(*path)
		if err != nil {
			return err
		}
		defer faults.Close()
		return storm.Judge(cmd.OutOrStdout(), events, faults, link)
	}
	return cmd
}
