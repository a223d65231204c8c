package model

import (
	"errors"
	"fmt"
	"time"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Params describe a swarm and what befalls it. A day is 48 deadlines.
type Params struct {
	Seed     uint64
	Days     float64 // of faults. The run goes on until all is healed
	Age      float64 // further days of faults, before those, in which there is no storm
	Deadline time.Duration
	Code     erasure.Code

	Hosts, Regions, Groups int
	Keepers                int // each with a planner of its own, and a goroutine
	ShelfSize              unit.Size
	Files                  int       // in a group
	Space                  unit.Size // that each host offers

	Link       unit.Rate // of the average host that is not slow, each way
	Spread     float64   // links lie within this many doublings of their middle
	SlowShare  float64   // of the hosts
	SlowSpeed  float64   // of Link
	Usable     float64   // the share of a link that carries repair's payload
	FillEvenly bool      // the first shelves are placed without regard to links
	Disks      Disks

	Sides     int     // zero for an open network
	FirstSide float64 // its share of the hosts; zero for an equal one
	Standbys  bool    // planners are told of them
	Level     bool    // and they take their seats back from fuller holders

	// Shares of the hosts, each day.
	Churn   float64 // leave without a word, and are replaced by empty ones
	Reboots float64 // are silent for less than the grace
	Outages float64 // are silent for longer, up to two deadlines
	Cheats  float64 // drop shelves, and then lie, stall or own up
	Spells  float64 // answer late, inside the grace, for a third of a deadline
	// Mix is further outages. Its departures are left out, since Churn has those.
	Mix outages.Mix

	FirstStorm, StormEvery float64 // days; a negative FirstStorm is never
	Over                   float64 // deadlines from a storm's first departure to its last
	StormRegions           int     // that one storm takes; zero is one
	StormAway              float64 // deadlines after which they come back; zero for never

	Trace func(Event) // if set, is told of everything that happens to hosts and seats
}

// Target is a month in the life of the network that Holdfast was designed for.
func Target() Params {
	code, _ := erasure.UsualCode(erasure.Lanes, 8, 24)
	return Params{
		Days: 30, Deadline: time.Duration(settings.DefaultDeadline), Code: code,
		Hosts: 40_000, Regions: 20, Groups: 1_000_000, Keepers: 4,
		ShelfSize: 250e6, Files: 60, Space: 300e9,
		Link: 100 * unit.Mbit, Spread: 1, SlowShare: 0.05, SlowSpeed: 0.2, Usable: 0.85, Disks: usualDisks, Standbys: true, Level: true,
		Churn: 0.1, Reboots: 1.0 / 7, Outages: 0.005, Cheats: 0.001, Spells: 0.002,
		FirstStorm: 0.1, StormEvery: 9.9, StormRegions: 1, Over: 1.0 / 3,
	}
}

func (p Params) validate() error {
	switch {
	case p.Days <= 0 || p.Deadline < time.Second || p.Link <= 0 || p.ShelfSize <= 0 || p.StormEvery <= 0:
		return errors.New("--days, --link, --shelf-size and --storm-every must be above zero, and --deadline a second or more")
	case min(p.Regions, p.Groups, p.Keepers, p.Files) <= 0:
		return errors.New("--regions, --groups, --keepers and --files must be above zero")
	case min(p.Usable, p.SlowSpeed) <= 0 || max(p.Usable, p.SlowShare) > 1:
		return errors.New("--usable, --slow-share and --slow-speed lie between 0 and 1")
	case min(p.Age, p.StormAway) < 0:
		return errors.New("--age and --storm-away must not be below zero")
	case p.Sides < 0 || p.Sides == 1 || p.Sides > identity.MaxSides || p.FirstSide < 0 || p.FirstSide >= 1:
		return fmt.Errorf("--sides is 0, or from 2 to %d, and --first-side lies between 0 and 1", identity.MaxSides)
	case p.Disks.Hard && p.Code.Kind != erasure.Lanes:
		return errors.New("--hard-disks knows only the costs of --code lanes")
	case p.Disks.Hard && (min(p.Disks.LaneSeeks, p.Disks.StandInSeeks, p.Disks.WriteSeeks, p.Disks.ProofSeeks, p.Disks.Busy) < 0 || p.Disks.Busy >= 1 || p.Disks.Usable <= 0 || p.Disks.Usable > 1):
		return errors.New("--disk-busy and --disk-usable lie between 0 and 1, and seeks must not be below zero")
	case p.Code.N > maxSeats || p.Hosts < 2*p.Code.N:
		return errors.New("--n must be at most 64, and --hosts at least twice that")
	case float64(p.Groups)*float64(p.Code.N)*float64(p.ShelfSize) > 0.9*float64(p.Hosts)*float64(p.Space):
		return errors.New("the shelves would fill the hosts; add --space or --hosts")
	}
	return p.Code.Validate()
}

func (p Params) days(n float64) time.Duration {
	return time.Duration(n * float64(settings.Deadline(p.Deadline).Day()))
}
