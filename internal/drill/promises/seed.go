package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/sim"
)

// Simulation is the plan of a run in the simulator: the swarm, the load and every
// fault. It is drawn from a seed before any node runs, and can be saved as JSON.
type Simulation struct {
	Seed            uint64
	Shape           sim.Config
	Stores, Fetches float64 // a second
	Flood           int     // stores in each wave of a flood
	Least           record.Least
	Steps           []Step

	faults []Kind // from which the steps are drawn

	NextCode erasure.Code `json:",omitzero"` // as in [Options]
	InParts  int          `json:",omitzero"` // likewise
	Past     Past         `json:",omitzero"` // likewise
}

// Draw returns a seed's plan. If kinds of fault are named, they replace those that
// the seed would draw.
//
// A seed keeps its plan for good. Anything new that it is to choose must come from [randFor].
func Draw(seed uint64, named ...Kind) Simulation {
	s := drawOriginal(seed)
	if !lastsAWeek(seed) { // A week's swarm has no seat for a guest.
		s.Shape.Invitations, s.Shape.GuestEvery = drawInvitations(randFor(seed, "invitations"))
		s.Shape.Sides = drawSides(randFor(seed, "sides"), s.Shape.Invitations)
		s.Shape.Settings.Code = drawLanes(randFor(seed, "lanes"), s.Shape.Settings.Code)
		s.NextCode = drawNextCode(randFor(seed, "next code"), s.Shape.Settings.Code)
	}
	if s.Shape.Invitations == 3 && seed >= firstLateSeed && randFor(seed, "no sides").IntN(2) == 0 {
		s.Shape.Sides = 0
	}
	if seed >= firstFullSeed {
		s.shapeForLimits(randFor(seed, "limits"))
	}
	for _, kind := range Kinds {
		if kind.added && (!kind.undrawn || kind.late && seed >= firstLateSeed) && !lastsAWeek(seed) && randFor(seed, kind.Name).IntN(addedEvery) == 0 {
			s.faults = append(s.faults, kind)
		}
	}
	if s.faults = append(s.faults, drawSums(seed)...); len(named) > 0 {
		s.faults = slices.Clone(named)
	}
	possible := slices.DeleteFunc(s.faults, func(k Kind) bool {
		return k.needs&kernel != 0 || k.needs&threeKeepers != 0 && s.Shape.Keepers < 3
	})
	s.Steps, s.faults = plan(seed, possible, s.Least.Deadlines), nil
	if len(named) == 0 {
		s.Steps = append(s.Steps, planAdded(seed, drawTerms(seed), s.Least.Deadlines)...)
	}
	if len(named) == 0 && seed >= firstFullSeed {
		s.strain(randFor(seed, "strain"))
	}
	s.allowTerms()
	if slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Kind.manyShelves }) {
		s.Shape.Settings.ShelfSize = 4 << 10
	}
	s.drawParts(randFor(seed, "parts"))
	if underSums(s.Steps) {
		s.allowSums()
	}
	return s
}

// drawParts gives small parts, and two files that have several, to half of the seeds whose faults allow that.
func (s *Simulation) drawParts(rng *rand.Rand) {
	if rng.IntN(2) == 0 && !slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Kind.whole }) {
		s.Shape.PartSize, s.InParts = pick(rng, []int64{256 << 10, 256 << 10, 512 << 10}), 2
	}
}

// drawInvitations leaves a third of the seeds open. In most of the others a quarter of the hosts are guests.
func drawInvitations(rng *rand.Rand) (invitations, guestEvery int) {
	if invitations = pick(rng, []int{0, 0, 1, 2, 3, 4}); invitations == 0 {
		return 0, 0
	}
	return invitations, pick(rng, []int{0, 4, 4, 4})
}

// drawSides gives sides to all seeds with three invitations or more, and to half of those with two. The sides are of one size.
func drawSides(rng *rand.Rand, invitations int) int {
	return pick(rng, [][]int{{0}, {0}, {0, 2}, {3}, {2, 2, 4}}[invitations])
}

// addedEvery gives each added kind to one seed in ten, which is about an original kind's share.
const addedEvery = 10

// drawOriginal draws a swarm's shape, its code, and which of the original kinds of fault
// are on. With only some on, mixes come up that a run with all of them would drown out.
func drawOriginal(seed uint64) Simulation {
	rng := load.NewRand(seed, shapeStream)
	code := drawCode(rng)
	keepers := pick(rng, [][2]int{{1, 1}, {2, 1}, {3, 3}, {3, 3}, {4, 3}})
	s := Simulation{Shape: sim.Config{
		Settings: settings.Network{Code: code, Deadline: settings.DefaultDeadline, ShelfSize: pick(rng, []int64{64 << 10, 256 << 10, 1 << 20})},
		Keepers:  keepers[0], Members: keepers[1],
		Hosts: code.N + 6 + rng.IntN(code.N/2+1),
		Link:  pick(rng, []int64{10e6 / 8, 100e6 / 8}),
	}}
	s.Shape.Regions = pick(rng, []int{0, s.Shape.Hosts / 2, s.Shape.Hosts})

	const deadlines, stores, fetches = 4, 80, 160
	seconds := deadlines * time.Duration(settings.DefaultDeadline).Seconds()
	s.Seed, s.Stores, s.Fetches, s.Flood = seed, stores/seconds, fetches/seconds, 20
	s.Least = record.Least{Deadlines: deadlines, Stores: stores / 4, Fetches: fetches / 4}
	if lastsAWeek(seed) {
		return s.forAWeek()
	}
	drawn := slices.DeleteFunc(slices.Clone(Kinds), func(k Kind) bool { return k.undrawn || k.harsh || k.added })
	for _, kind := range shuffled(rng, drawn) {
		if kind.wide && rng.IntN(4) == 0 || !kind.wide && rng.IntN(len(drawn)) < 9 { // so a new kind makes no seed longer
			s.faults = append(s.faults, kind)
		}
	}
	if len(s.faults) == 0 {
		s.faults = []Kind{pick(rng, drawn)}
	}
	if seed > lastMildSeed {
		s.harshen(rng)
	}
	return s
}

// lastMildSeed ends the seeds that CI ran before there were harsh kinds. They keep their faults.
const lastMildSeed = 500

// harshen gives each harsh kind to a quarter of the seeds, and leaves an eighth with few hosts to spare.
func (s *Simulation) harshen(rng *rand.Rand) {
	for _, kind := range Kinds {
		switch {
		case !kind.harsh || kind.added || rng.IntN(4) > 0:
		case kind.wide: // A plan has room for two, and would seldom come to it.
			s.faults = append(slices.DeleteFunc(s.faults, func(k Kind) bool { return k.wide }), kind)
		default:
			s.faults = append(s.faults, kind)
		}
	}
	if rng.IntN(8) == 0 {
		s.Shape.Hosts = s.Shape.Settings.Code.N + 1 + rng.IntN(3)
		s.Shape.Regions = min(s.Shape.Regions, s.Shape.Hosts)
	}
}

// weekEvery is how often a seed runs for over a week.
const weekEvery = 500

func lastsAWeek(seed uint64) bool { return seed%weekEvery == 0 && seed < firstFullSeed }

// firstLateSeed is the first that may draw the late kinds, or three invitations with no sides. Earlier seeds keep their plans.
const firstLateSeed = 1_000_000_000

// forAWeek shrinks the swarm, since an idle week costs little but its pings. That is
// also long enough for a scrub to find rot.
func (s Simulation) forAWeek() Simulation {
	code, errCode := erasure.NewCode(erasure.ReedSolomon, 2, 3)
	faults, errFaults := Choose([]string{"week", "liar-rot", "host-restart", "host-power-cut"})
	if err := errors.Join(errCode, errFaults); err != nil {
		panic(err)
	}
	s.Shape.Settings.Code, s.Shape.Settings.ShelfSize, s.faults = code, 1<<20, faults
	s.Shape.Keepers, s.Shape.Members, s.Shape.Hosts, s.Shape.Regions = 1, 1, 5, 0
	return s
}

// drawCode gives a tenth of the seeds the default k and n. The others are narrower, and so quicker.
func drawCode(rng *rand.Rand) erasure.Code {
	kind, shape := pick(rng, []erasure.Kind{erasure.ReedSolomon, erasure.Regenerating}), pick(rng, [][2]int{{2, 6}, {3, 8}, {3, 9}, {4, 10}})
	if rng.IntN(10) == 0 {
		kind, shape = erasure.Regenerating, [2]int{8, 24}
	}
	code, err := erasure.UsualCode(kind, shape[0], shape[1])
	if err != nil {
		panic(err)
	}
	return code
}

// drawLanes gives a quarter of the seeds the lane code, with the k and n that they have drawn.
func drawLanes(rng *rand.Rand, drawn erasure.Code) erasure.Code {
	if rng.IntN(4) > 0 {
		return drawn
	}
	return ofKind(erasure.Lanes, drawn)
}

// drawNextCode has a sixth of the seeds change their code, to the lane code or from it.
func drawNextCode(rng *rand.Rand, first erasure.Code) erasure.Code {
	if rng.IntN(6) > 0 {
		return erasure.Code{}
	} else if first.Kind == erasure.Lanes {
		return ofKind(erasure.Regenerating, first)
	}
	return ofKind(erasure.Lanes, first)
}

// ofKind returns the usual code of some kind that has another's k and n.
func ofKind(kind erasure.Kind, like erasure.Code) erasure.Code {
	code, err := erasure.UsualCode(kind, like.K, like.N)
	if err != nil {
		panic(err)
	}
	return code
}

func pick[T any](rng *rand.Rand, among []T) T { return among[rng.IntN(len(among))] }

func (s Simulation) String() string {
	var faults []string
	for _, step := range s.Steps {
		faults = append(faults, step.Kind.Name)
	}
	slices.Sort(faults)
	faults = slices.Compact(faults)
	return fmt.Sprintf("%v; %d hosts in %d regions, at %d Mbit/s; %d keepers, %d with etcd; faults %v",
		s.Shape.Settings.Code, s.Shape.Hosts, s.Shape.Regions, s.Shape.Link*8/1e6, s.Shape.Keepers, s.Shape.Members, faults)
}

// Run is [Run] for a simulation, inside a synctest bubble. It writes clients'
// configs in dir, and returns the checksum of all that crossed the network.
func (s Simulation) Run(ctx context.Context, dir string, out *record.Writer, trace io.Writer) (checksum uint32, err error) {
	s.Shape.Log = trace
	s.Shape.OnSwap = func(id group.ShelfID, to *sim.Node) {
		out.Write(record.Record{Swaps: []record.Swap{{At: record.Now(), Shelf: recordedShelf(id), Host: NameOf(to.Self)}}})
	}
	bed, err := startSimulated(ctx, s.Seed, s.Shape, dir)
	if err != nil {
		return 0, err
	}
	defer bed.swarm.Close()
	err = drill(ctx, bed, Options{
		Seed: s.Seed, Stores: s.Stores, Fetches: s.Fetches, Flood: s.Flood, Least: s.Least, NextCode: s.NextCode, InParts: s.InParts, Past: s.Past,
		Steps:  append([]Step{}, s.Steps...), // Not nil, even if there are none.
		Record: out, Log: bed.swarm.Log().With("node", "drill"),
	})
	return bed.swarm.Network.Checksum(), err
}

// startSimulated returns a swarm that takes stores.
func startSimulated(ctx context.Context, seed uint64, shape sim.Config, dir string) (*simulated, error) {
	swarm := sim.Start(seed, shape)
	bed := &simulated{swarm: swarm, configPath: filepath.Join(dir, "operator.toml"), clients: swarm.NewMachine()}
	operator := config.Client{Self: swarm.Admin.Issue(identity.Operator, identity.Grant{Name: "operator"}), Invitation: swarm.Invitation()}
	err := operator.Save(bed.configPath)
	if err == nil {
		err = bed.awaitReady(ctx)
	}
	if err != nil {
		swarm.Close()
		return nil, err
	}
	return bed, nil
}

// awaitReady returns once every host has joined, the swarm takes stores, and it has the word that a new network needs.
func (s *simulated) awaitReady(ctx context.Context) error {
	c, err := client.Open(s.configPath, client.WithDialer(s.dial()))
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(s.swarm.Settings.Deadline))
	defer cancel()
	for {
		status, _ := c.Status(ctx) // The zero report is not ready.
		good := slices.DeleteFunc(status.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good })
		if status.Complete && status.Storing && len(good) == len(s.swarm.Hosts) && giveWord(ctx, api.EndWaitRequest{NewNetwork: true}, s.admin(), s.dial(), s.swarm.Invitation().Keepers) == nil {
			return nil
		} else if load.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("the swarm did not start: %d hosts are good, and status warns %q", len(good), status.Warnings)
		}
	}
}
