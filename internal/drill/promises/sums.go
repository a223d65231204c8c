package promises

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A run is under sums if any of its faults is about them. The judge knows nothing of that: sums excuse nothing.

func underSums(steps []Step) bool {
	return slices.ContainsFunc(steps, func(step Step) bool { return step.Kind.sums })
}

const (
	// firstSumsSeed keeps the plans of the seeds that were run before there were sums.
	firstSumsSeed = 3001
	sumsEvery     = 8
	// filesToTag are stored before the load, so that the first faults find tagged groups.
	filesToTag = 24
)

// drawSums gives some seeds half of the kinds that are about sums, besides their other faults.
func drawSums(seed uint64) (kinds []Kind) {
	rng := randFor(seed, "sums")
	if seed < firstSumsSeed || seed >= firstFullSeed || lastsAWeek(seed) || rng.IntN(sumsEvery) > 0 {
		return nil
	}
	for _, kind := range Kinds {
		if kind.sums && (kind.Name == "sums-beside" || randFor(seed, kind.Name).IntN(2) == 0) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// allowSums gives a plan a code that has sums, and shelves with room for several files.
func (s *Simulation) allowSums() {
	if lanes := ofKind(erasure.Lanes, s.Shape.Settings.Code); s.NextCode.Kind != erasure.Lanes {
		s.Shape.Settings.Code, s.NextCode = lanes, erasure.Code{}
	}
	s.Shape.Settings.ShelfSize = max(s.Shape.Settings.ShelfSize, 256<<10)
}

// beginSums has the admin sign for sums, and stores some files that they can stand for.
func (r *run) beginSums(ctx context.Context) error {
	s := &strike{run: r, ctx: ctx, rng: randFor(r.Seed, "files to tag")}
	admin := s.swarm.admin()
	if _, err := admin.Trust().Adopt(s.operator.Set); err != nil {
		return err
	}
	set := admin.Trust().Set()
	if set.Epoch = sums.NewEpoch(admin); !sums.Supports(set.Code) {
		return fmt.Errorf("the code %v has no sums", set.Code)
	} else if err := s.announce(set); err != nil {
		return err
	}
	for range filesToTag {
		file := load.Mix{Min: 80 << 10, Max: 128 << 10}.File(s.rng)
		if !s.await(func() bool { return s.clients.Store(ctx, s.clients.Endpoint(), record.Cold, file) }) {
			return errors.New("no file could be stored under sums")
		}
		r.toTag = append(r.toTag, file.Named().CID)
	}
	return nil
}

// secret returns that of the newest set that the admin has signed.
func (r *run) secret() sums.Secret {
	return sums.SecretOf(r.swarm.admin(), r.swarm.admin().Trust().Set().Epoch)
}

// taggedSpots returns a host's slots of files that nobody reads, on the shelves that have tags.
func (r *run) taggedSpots(host *node) []ledger.Spot {
	files, _ := host.folder.FS().List() // A disk that cannot be listed has no target.
	return slices.DeleteFunc(host.disk.Spots(), func(spot ledger.Spot) bool {
		_, tagged := files[strings.TrimSuffix(spot.File, ".shelf")+".tags"]
		return !tagged || !ledger.IsShelf(spot.File) || !slices.Contains(r.toTag, spot.Entry.CID.String())
	})
}

// possessTagged is [strike.possess] for a host that has tags.
func (s *strike) possessTagged() (hosts []*node, _ *liar.Host, _ error) {
	if !s.await(func() bool {
		hosts = s.free.take(1, func(n *node) bool { return len(s.taggedSpots(n)) > 0 })
		return len(hosts) > 0
	}) {
		return nil, nil, errNoTarget
	}
	mask, err := s.front(hosts[0], s.deadline())
	return hosts, mask, err
}

func (s *strike) eraseTagged(host *node) error {
	spots := s.taggedSpots(host)
	if len(spots) == 0 {
		return errNoTarget
	}
	return s.tamper(host, shuffled(s.rng, spots)[:1], ledger.Spot.Erase, record.Erased)
}

// hideBehind has a host lie in its sums for a period, which must cost it nothing, and then erase a slot, which they must not hide.
func hideBehind(vice liar.Vice) func(*strike) error {
	return func(s *strike) error {
		hosts, mask, err := s.possessTagged()
		if err != nil {
			return err
		}
		mask.Behave(liar.Conduct{Vice: vice})
		s.sleep(s.clients.Settings().ProofPeriod())
		s.Log.Info("lies about sums", "host", hosts[0].label, "count", mask.SumLies())
		return s.eraseTagged(hosts[0])
	}
}

// stallSums keeps the keeper waiting for most of a grace at each challenge, as a slow host does.
func stallSums(s *strike) error {
	return s.spell(liar.Conduct{Vice: liar.StallSum}, length{5, 6.5}, record.Slow)
}

// loseTags deletes or spoils the sidecars of a few hosts, or of all. That is no fault that the judge need know of.
func loseTags(s *strike) error {
	hosts := shuffled(s.rng, s.hosts())
	if !s.await(func() bool {
		return slices.ContainsFunc(hosts, func(n *node) bool { return len(s.taggedSpots(n)) > 0 })
	}) {
		return errNoTarget
	}
	return s.misdeed(func() error {
		for _, host := range hosts[:pick(s.rng, []int{3, len(hosts)})] {
			fsys := host.folder.FS()
			for _, spot := range s.taggedSpots(host) {
				name := strings.TrimSuffix(spot.File, ".shelf") + ".tags"
				if f, err := fsys.Open(name); err == nil && s.rng.IntN(2) == 0 { // The host may be changing its files, or its disk be gone.
					size, _ := f.Size()
					_, _ = f.WriteAt(make([]byte, slot.Align/2), s.rng.Int64N(max(size-slot.Align/2, 1)))
					f.Close()
				} else if err == nil {
					f.Close()
					_ = fsys.Remove(name)
				}
			}
		}
		return nil
	})
}

// publishSecret has a keeper's folder stolen, and its secret given to two hosts. Once the admin has removed
// that keeper they each erase a slot, and go on making sums from the secret alone.
func publishSecret(s *strike) error {
	var liars []*node
	err := s.withStolenKey(func(*identity.Self) error {
		for range 2 {
			if hosts, mask, err := s.possessTagged(); err == nil {
				mask.Behave(liar.Conduct{Vice: liar.SumBySecret, Secret: s.secret()})
				liars = append(liars, hosts[0])
			} else if !errors.Is(err, errNoTarget) {
				return err
			}
		}
		s.sleep(s.draw(long))
		return nil
	})
	for _, host := range liars {
		if err == nil {
			err = s.eraseTagged(host)
		}
	}
	return err
}

// sumBesideProofs puts each challenge both ways to hosts that no fault is lying for, for two deadlines, and fails the run if the
// two ever disagree. It erases a few slots meanwhile, so that they have something to disagree about.
func sumBesideProofs(s *strike) error {
	keeper := s.rogue(s.keepers[0].self)
	defer keeper.Close()
	var agreed, refuted int
	err := s.misdeed(func() error {
		for turn := range 2 * 6 * 20 {
			s.sleep(s.grace() / 20)
			hosts := s.free.take(1, func(n *node) bool { return len(s.taggedSpots(n)) > 0 })
			if len(hosts) == 0 {
				continue
			}
			spot := pick(s.rng, s.taggedSpots(hosts[0]))
			var rest time.Duration
			if turn%80 == 20 {
				if err := s.tamper(hosts[0], []ledger.Spot{spot}, ledger.Spot.Erase, record.Erased); err != nil && !errors.Is(err, errNoTarget) {
					return err
				}
				rest = s.grace()
			}
			passed, failed, err := s.compareOn(keeper.Client, hosts[0], spot)
			if s.free.giveBack(rest, hosts...); err != nil {
				return err
			}
			agreed, refuted = agreed+passed, refuted+failed
		}
		return nil
	})
	s.Log.Info("sums beside proofs", "passed both", agreed, "failed both", refuted)
	return err
}

// compareOn returns how many of a shelf's tagged slots passed both ways, and how many neither.
func (s *strike) compareOn(keeper *rpc.Client, host *node, spot ledger.Spot) (passed, failed int, disagreement error) {
	s.briefly(func(ctx context.Context) {
		secret, id := s.secret(), group.ShelfID{Group: spot.GroupID, Index: spot.Index}
		manifest, err := api.ShowTags.Do(ctx, keeper, host.peer(), id)
		if err != nil || manifest.Epoch != secret.Epoch() {
			return
		}
		rows := manifest.Rows[:min(len(manifest.Rows), api.MaxChallenge)]
		c := api.Challenge{Shelf: id, Offsets: rows.Offsets()}
		for i := range c.Seed {
			c.Seed[i] = byte(s.rng.Uint32())
		}
		// A repair may end between the calls, so the sum is compared only with proofs that are the same before and after it.
		before, errBefore := api.Prove.Do(ctx, keeper, host.peer(), c)
		answer, err := api.ProveBySum.Do(ctx, keeper, host.peer(), api.SumChallenge{Challenge: c, Epoch: secret.Epoch(), Except: -1})
		after, errAfter := api.Prove.Do(ctx, keeper, host.peer(), c)
		if errors.Join(errBefore, err, errAfter) != nil || answer.Sum == nil || !slices.EqualFunc(before.Proofs, after.Proofs, bytes.Equal) {
			return
		}
		var summed group.List
		for i, p := range rows {
			inSum, proved := answer.Summed[i/8]&(1<<(i%8)) != 0, slot.Check(p.Entry, id.Index, c.Seed, p.Offset, before.Proofs[i]) == nil
			switch {
			case inSum && !proved:
				disagreement = fmt.Errorf("%s has summed the slot at %d of shelf %v, and cannot prove it", host.label, p.Offset, id)
			case inSum:
				summed = append(summed, p)
			case !proved:
				failed++
			}
		}
		key, err := secret.Key(id.Group, manifest.Entry.Code)
		if err = cmp.Or(err, disagreement); err == nil {
			err = key.Check(summed, id.Index, c.Seed, answer.Sum)
		}
		if passed = len(summed); err != nil {
			disagreement = fmt.Errorf("a sum and Merkle proofs disagree on %s, shelf %v: %w", host.label, id, err)
		}
	})
	return passed, failed, disagreement
}
