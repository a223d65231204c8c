package main

import (
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/drill/model"
	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newModel(c *common) *cobra.Command {
	p, kind, mix := model.Target(), "lanes", "none"
	var likeStorm, likeTrueWeight, targetsStorm bool
	cmd := &cobra.Command{
		Use:     "model",
		Aliases: []string{"simulate"}, // as the journal has it
		Short:   "Run the keepers' policies through a month of a make-believe swarm",
		Long: `Model runs the placement, judge and repair policies that this drill was built
with, on modelled hosts and links. The same seed gives the same figures. By
default it is a month at the target, which takes 20 minutes and 4 GB of memory.
If interrupted, it prints the figures so far.`,
		Example: `  drill model
  drill model --hosts 2000 --groups 50000 --days 10
  drill model --targets-storm --hard-disks --age 30
  drill model --targets-storm --hard-disks --age 20 --outages home --sides 2
  drill model --like-true-weight`,
		Args:        cobra.NoArgs,
		Annotations: withoutHoldfast,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if likeStorm {
				rebase(cmd.Flags(), func() { p = twinOf(promises.QuickStorm()) })
			} else if likeTrueWeight {
				rebase(cmd.Flags(), func() { p = twinOf(promises.TrueWeightStorm()) })
			} else if targetsStorm {
				rebase(cmd.Flags(), func() { p = model.TargetsStorm() })
			}
			p.Seed = c.seed
			var err error
			if p.Mix, err = outages.Named(mix); err != nil {
				return err
			}
			return runModel(cmd, p, kind)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	// This and the next let the model be compared with real storms, which took 1.2 to 1.45 times as long, and once 1.8. They
	// are off because the model is meant for the target's size. Turn one on after a change to the model. The figures are in
	// journal/scale-of-the-first-release.md. See journal/healing-a-region.md.
	f.BoolVar(&likeStorm, "like-storm", false, "start from the case that \"drill storm\" runs for real")
	f.BoolVar(&likeTrueWeight, "like-true-weight", false, "start from that of \"drill storm --true-weight\"")
	f.BoolVar(&targetsStorm, "targets-storm", false, "start from one loss of 5% at once, from 2,000 hosts on equal links at the weight of 2 PB")
	f.Float64Var(&p.Age, "age", p.Age, "`days` of churn, with no storm, before all others; after 30 hosts hold what they always will")
	f.Float64Var(&p.Days, "days", p.Days, "of faults; a day is 48 deadlines")
	f.DurationVar(&p.Deadline, "deadline", p.Deadline, "the swarm's repair deadline")
	f.StringVar(&kind, "code", kind, "rs, msr or lanes")
	f.IntVar(&p.Code.K, "k", p.Code.K, "slots that give a file back")
	f.IntVar(&p.Code.N, "n", p.Code.N, "slots of a file")

	f.IntVar(&p.Hosts, "hosts", p.Hosts, "number of hosts")
	f.IntVar(&p.Regions, "regions", p.Regions, "number of regions")
	f.IntVar(&p.Sides, "sides", p.Sides, "number of sides; 0 for an open network")
	f.Float64Var(&p.FirstSide, "first-side", p.FirstSide, "its `share` of the hosts; 0 for an equal one")
	f.IntVar(&p.Keepers, "keepers", p.Keepers, "number of keepers, each planning on a core of its own")
	f.IntVar(&p.Groups, "groups", p.Groups, "number of groups")
	f.IntVar(&p.Files, "files", p.Files, "in a group")
	f.Var(&p.ShelfSize, "shelf-size", "of every shelf")
	f.Var(&p.Space, "space", "that each host offers")

	f.Var(&p.Link, "link", "of the average host, up and down")
	f.Float64Var(&p.Spread, "spread", p.Spread, "links lie within so many `doublings` of their middle")
	f.Float64Var(&p.SlowShare, "slow-share", p.SlowShare, "`share` of the hosts that are slow")
	f.Float64Var(&p.SlowSpeed, "slow-speed", p.SlowSpeed, "their `share` of the usual link")
	f.Float64Var(&p.Usable, "usable", p.Usable, "`share` of a link that carries repair's payload")

	// --hard-disks shows what disks add to a storm. It is off because its costs are those of the lane code at the target's
	// sizes. Turn it on with --targets-storm. See journal/test-beds-for-healing.md.
	f.BoolVar(&p.Disks.Hard, "hard-disks", p.Disks.Hard, "give each host a hard disk, on which repair costs as follows")
	f.Float64Var(&p.Disks.LaneSeeks, "lane-seeks", p.Disks.LaneSeeks, "`seeks` for each MB of a lane that is sent")
	f.Float64Var(&p.Disks.StandInSeeks, "stand-in-seeks", p.Disks.StandInSeeks, "`seeks` for each MB that a stand-in sends")
	f.Float64Var(&p.Disks.WriteSeeks, "write-seeks", p.Disks.WriteSeeks, "`seeks` for each MB that is rebuilt")
	f.Float64Var(&p.Disks.ProofSeeks, "proof-seeks", p.Disks.ProofSeeks, "`seeks` for each slot in a proof period")
	f.Float64Var(&p.Disks.Busy, "disk-busy", p.Disks.Busy, "`share` of a disk's time that readers and the scrub take")
	f.Float64Var(&p.Disks.Usable, "disk-usable", p.Disks.Usable, "`share` of the rest that repair can fill")

	f.Float64Var(&p.Churn, "churn", p.Churn, "`share` of the hosts that leave each day")
	f.Float64Var(&p.Reboots, "reboots", p.Reboots, "`share` a day that are silent for less than the grace")
	f.Float64Var(&p.Outages, "long-outages", p.Outages, "`share` a day that are silent for longer, up to two deadlines")
	f.StringVar(&mix, "outages", mix, "a further `mix` of reboots, lost lines and sleep: "+outages.Names())
	f.BoolVar(&p.Standbys, "standbys", p.Standbys, "give a seat back to a host that still has its shelf")
	f.BoolVar(&p.Level, "level", p.Level, "let such a host take its seat from a fuller one, as keepers do")
	f.Float64Var(&p.Cheats, "cheats", p.Cheats, "`share` a day that drop shelves, and lie, stall or own up")
	f.Float64Var(&p.Spells, "spells", p.Spells, "`share` a day that answer late for a while")
	f.Float64Var(&p.FirstStorm, "first-storm", p.FirstStorm, "the `day` on which a region first leaves; -1 for never")
	f.Float64Var(&p.StormEvery, "storm-every", p.StormEvery, "`days` between storms")
	f.Float64Var(&p.Over, "over", p.Over, "`deadlines` over which a region leaves; 0 is at once")
	f.IntVar(&p.StormRegions, "storm-regions", p.StormRegions, "regions that one storm takes")
	f.Float64Var(&p.StormAway, "storm-away", p.StormAway, "`deadlines` after which they come back, to be struck again by the next; 0 for never")
	return cmd
}

func runModel(cmd *cobra.Command, p model.Params, kindName string) error {
	kind, err := erasure.ParseKind(kindName)
	if err != nil {
		return err
	}
	if p.Code, err = erasure.UsualCode(kind, p.Code.K, p.Code.N); err != nil {
		return err
	}
	debug.SetGCPercent(400) // a million records are slow to mark
	logger := newLog(cmd)
	report, err := model.Run(cmd.Context(), p, func(r *model.Report) {
		logger.Printf("day %.0f: heal time %v, lowest margin %d", r.Days, r.HealTime().Round(time.Second), r.LowestMargin)
	})
	if report != nil {
		report.Print(cmd.OutOrStdout())
	}
	return err
}

// twinOf returns a real storm's case for the model: one region leaves a
// swarm that was filled before its links were slowed, and nothing else happens.
func twinOf(s promises.Storm) model.Params {
	held := s.Link.In(time.Duration(s.Weight * float64(s.Deadline)))
	// A shelf is sealed once it is full, so it is larger by about half a slot.
	shelf := s.FullShelf() + s.MeanSize/unit.Size(2*s.K)
	calm := s.Calm * float64(s.Deadline) / float64(settings.Deadline(s.Deadline).Day())
	p := model.Target()
	return model.Params{
		Days: 2 * calm, Deadline: s.Deadline, Code: p.Code,
		Hosts: s.Hosts, Regions: s.Regions, Keepers: s.Keepers, Groups: int(held) * s.Hosts / s.N / int(shelf),
		ShelfSize: shelf, Files: max(1, int(shelf)*s.K/int(s.MeanSize)), Space: 10 * held,
		Link: s.Link, SlowShare: s.SlowShare, SlowSpeed: s.SlowSpeed, Usable: p.Usable, Disks: p.Disks, FillEvenly: true,
		FirstStorm: calm, StormEvery: 1, Over: s.Over,
	}
}
