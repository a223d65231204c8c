package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ferrowood/holdfast/internal/config"
)

// addDirFlag adds the required --dir.
func addDirFlag(cmd *cobra.Command, usage string) *string {
	dir := cmd.Flags().String("dir", "", usage)
	cmd.MarkFlagRequired("dir")
	cmd.MarkFlagDirname("dir")
	return dir
}

func addSettingsFlags(flags *pflag.FlagSet, s *config.Settings) {
	flags.StringVar(&s.Code, "code", s.Code, "the erasure code: rs, msr or lanes")
	flags.IntVar(&s.K, "k", s.K, "slots that give a file back")
	flags.IntVar(&s.N, "n", s.N, "slots of a file in all")
	flags.IntVar(&s.Helpers, "helpers", s.Helpers, "slots that msr or lanes rebuilds one from: more cost fewer bytes, while that many survive (default 16 for 8-of-24; for msr at least 2k-1, for lanes n less a divisor of n)")
	flags.Var(&s.Deadline, "deadline", "how soon a lost slot is rebuilt; most timers are a fraction of it")
	flags.Var(&s.Period, "period", "time between two challenges of a slot (default 2/3 of the deadline)")
	flags.Var(&s.Proofs, "proofs", "how hosts answer routine challenges: merkle or sums; see holdfast proofs --help")
	flags.Var(&s.ShelfSize, "shelf-size", "size at which a group is full (default: the keepers choose)")
	// --part-size lets a test network have files of many parts with few bytes. It is hidden because small parts multiply the
	// catalog's entries, and the odds of losing a large file. Give it only in tests. See journal/files-in-parts.md.
	flags.Var(&s.PartSize, "part-size", "size of the parts of a large file, which can never be changed (default 256MiB)")
	_ = flags.MarkHidden("part-size") // It fails only for an unknown flag.
	// --probe-period lets a scaled-down swarm spend the same share of its links on probes as a large one. It is hidden because a longer
	// period lets a host withhold unread shelves for longer. Give it only in tests. See journal/the-targets-storm.md.
	flags.Var(&s.ProbePeriod, "probe-period", "time between two routine reads of a host (default 1/3 of the deadline)")
	_ = flags.MarkHidden("probe-period")
}

// applySavedFlags puts saved values beneath a command's flags: restore overwrites the
// flags' variables, and then the flags that were given are set again.
func applySavedFlags(cmd *cobra.Command, restore func()) {
	given := map[*pflag.Flag]string{}
	cmd.Flags().Visit(func(f *pflag.Flag) { given[f] = f.Value.String() })
	restore()
	for f, value := range given {
		f.Value.Set(value) // It has parsed once already.
	}
}
