package promises

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// lastSeedWithoutTerms ends the seeds that CI ran before there were terms. They keep their plans.
const lastSeedWithoutTerms = 540

// drawTerms returns the kinds that have temporary files, for every third of the later seeds.
func drawTerms(seed uint64) []Kind {
	if seed <= lastSeedWithoutTerms || seed%3 != 1 || lastsAWeek(seed) || seed >= firstFullSeed {
		return nil
	}
	mixes := [4][]string{{"snapshots"}, {"snapshots", "thief-expires"}, {"snapshots"}, {"snapshots", "host-outlasts-terms"}}
	return mustChoose(mixes[seed/3%4]...)
}

func mustChoose(names ...string) []Kind {
	kinds, err := Choose(names)
	if err != nil {
		panic(err)
	}
	return kinds
}

func mustParseTerms(texts ...string) settings.Terms {
	terms, err := settings.ParseTerms(texts...)
	if err != nil {
		panic(err)
	}
	return terms
}

// allowTerms gives a plan the terms that its faults need.
func (s *Simulation) allowTerms() {
	has := func(name string) bool {
		return slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Kind.Name == name })
	}
	if has("snapshots") || has("thief-expires") { // Files of the one end among the faults, and those of the other outlast most of them.
		s.Shape.Terms = mustParseTerms("15m", "50m")
	}
	if has("publisher") { // The swarm is small, since the run lasts a day.
		code, err := erasure.NewCode(erasure.ReedSolomon, 2, 4)
		if err != nil {
			panic(err)
		}
		s.Shape.Terms, s.Shape.Space, s.NextCode = mustParseTerms("4h"), 24<<20, erasure.Code{}
		s.Shape.Settings.Code, s.Shape.Settings.ShelfSize = code, 256<<10
		s.Shape.Hosts, s.Shape.Regions, s.Shape.Invitations, s.Shape.Sides, s.Shape.GuestEvery = 8, 0, 0, 0, 0
	}
}

// snapshotsOfRun is how many temporary files are stored while the faults last.
const snapshotsOfRun = 30

// snapshots stores temporary files: new ones, those that it has stored before, and twins of permanent ones.
func snapshots(s *strike) error {
	terms, partSize := s.operator.Self.Trust().Set().Terms, slot.PartSizeOf(s.operator.Self.Trust().Set())
	var earlier []load.File
	var storing sync.WaitGroup
	defer storing.Wait()
	for range snapshotsOfRun {
		file, term, dice := s.newFile(), pick(s.rng, terms), s.rng.IntN(12)
		endpoint, forGood := pick(s.rng, []operator.Endpoint{s.clients.Endpoint(), s.clients.Novices()}), s.clients.Acked()
		switch {
		case dice < 3 && len(earlier) > 0:
			file = pick(s.rng, earlier)
		case dice < 5 && len(forGood) > 0:
			file = pick(s.rng, forGood)
		case dice == 5 && s.InParts > 0:
			file = load.NewFile(file.Seed, partSize+file.Size)
		case dice == 6 || dice == 7: // A permanent store races this one, or finds its copy.
			wait := time.Duration(dice-6) * s.grace() / 5
			storing.Go(func() {
				s.sleep(wait)
				s.clients.Store(s.ctx, s.clients.Novices(), record.Twin, file)
			})
		}
		earlier = append(earlier, file)
		storing.Go(func() { s.keepFor(operator.WithTerm(endpoint, term), term, record.Snapshot, file) })
		s.sleep(s.deadline() * 23 / 10 / snapshotsOfRun)
	}
	return nil
}

// keepFor stores a temporary file, and has it read until the last moment of its term, and once more long after.
func (s *strike) keepFor(endpoint operator.Endpoint, term settings.Term, manner record.Manner, file load.File) {
	began := time.Now()
	if !s.clients.Store(s.ctx, endpoint, manner, file) {
		return
	}
	if cid, err := slot.ParseContentID(file.CID); err == nil && manner == record.Snapshot {
		s.clients.Follow(cid)
	}
	s.background.Go(func() error {
		for _, share := range []float64{0, 0.5, 0.97, 1.5} {
			if load.Sleep(s.lasting, time.Until(began.Add(time.Duration(share*float64(term.Duration()))))) != nil {
				break
			}
			s.clients.Fetch(s.lasting, endpoint, file)
		}
		return nil
	})
}

// hostsOutlastTerms has k hosts miss the end of some groups, and the deletion of their records.
func hostsOutlastTerms(s *strike) error {
	s.sleep(s.deadline() / 3)
	hosts := s.free.take(s.clients.Settings().Code.K, func(n *node) bool { return len(n.disk.Spots()) > 0 })
	if len(hosts) == 0 {
		return errNoTarget
	}
	defer s.free.giveBack(s.grace(), hosts...)
	return s.silence(hosts, kill, length{15, 18})
}

// publisher waits for the permanent archive, and then stores half of the room that is left in each of five terms.
func publisher(s *strike) error {
	const terms, snapshotsInTerm = 5, 24
	term := s.operator.Self.Trust().Set().Terms[0]
	s.sleep(time.Duration(s.Least.Deadlines) * s.deadline())
	room, err := s.clients.Admissible(s.ctx)
	if err != nil {
		return err
	}
	s.Log.Info("the publisher begins", "room", room)
	for range terms * snapshotsInTerm {
		next := time.Now().Add(term.Duration() / snapshotsInTerm)
		s.keepFor(operator.WithTerm(s.clients.Endpoint(), term), term, record.Published, load.NewFile(s.rng.Uint64(), room/2/snapshotsInTerm))
		if s.rng.IntN(8) == 0 {
			s.clients.Store(s.ctx, s.clients.Endpoint(), record.Published, load.NewFile(s.rng.Uint64(), 16<<10))
		}
		s.sleep(time.Until(next))
	}
	return nil
}
