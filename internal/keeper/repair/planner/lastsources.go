package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// When a group has only k quick sources left, every rebuild reads a whole shelf from each source, and the slowest
// that it cannot do without sets the pace. Many rebuilds together would fill that link, shut out its readers and
// proofs, and all finish late. Once one has finished, the others can do without that source.
//
// So one or two first moves get all the time that they need, and other seats wait for them. Their hosts may be
// lying, so those seats have their steps. But a step starts no more hosts than the source can serve in a turn, an
// extra move is given up after its turn, and once n−k hosts have been tried, a step starts only one.

const (
	// maxOnLastSources is how many first moves may read from a group's last k sources at once.
	maxOnLastSources = 2
	// sourceLinkUse is the part of a slow source's link that its proofs and readers leave to a rebuild.
	sourceLinkUse = 2.0 / 3
)

func (r *round) onLastSources(need seats.Need, rec *group.Record) bool {
	return !need.Extant && need.Reason != seats.Holed && r.QuickSources(rec) <= rec.Code.K && !r.readsLostShelves(rec)
}

// readsLostShelves reports whether a group can be rebuilt only from shelves that count as lost, and has quick holders to spare.
// That is so when one of its files has been destroyed: every shelf then fails its proof, and still has the other files.
func (r *round) readsLostShelves(rec *group.Record) bool {
	quick := 0
	for _, seat := range rec.Seats {
		if r.host(seat.Host).helps() {
			quick++
		}
	}
	return quick > rec.Code.K && len(slices.Collect(r.sources(rec))) < rec.Code.K
}

// bottleneck is a source that is slower than a typical host, and that a rebuild cannot do without.
type bottleneck struct {
	host     group.HostNum
	sendTime time.Duration // for one shelf; zero if there is no such source
	typical  bool          // only because few holders are left, so a turn is far too long to say how many it can serve
}

// bottleneckOf goes by the links that hosts claim. It takes the kth fastest, so liars can lengthen a turn only
// if fewer than k sources are honest, and then they could as well withhold their slots.
func (r *round) bottleneckOf(need seats.Need, rec *group.Record) bottleneck {
	if !r.onLastSources(need, rec) {
		return bottleneck{}
	}
	up := func(h *Host) int64 { return cmp.Or(h.Up, r.Link+1) } // A host that has met no limit is the quicker in a tie.
	sources := slices.SortedStableFunc(r.sources(rec), func(a, b *Host) int { return cmp.Compare(up(b), up(a)) })
	if len(sources) < rec.Code.K {
		return bottleneck{}
	}
	slowest := sources[rec.Code.K-1]
	typical := up(slowest) >= r.Link
	if typical && !(slices.ContainsFunc(sources, slowest.isOutrunBy) && r.mostOutrun(slowest)) {
		return bottleneck{}
	}
	return bottleneck{slowest.Num, forecast.TransferTime(float64(need.Bytes), sourceLinkUse*float64(slowest.Up)), typical}
}

// isOutrunBy reports whether h has a limit, and another host has over four times its link, or no limit.
func (h *Host) isOutrunBy(other *Host) bool { return h.Up > 0 && (other.Up == 0 || other.Up > 4*h.Up) }

// mostOutrun reports whether most of the hosts that could rebuild a shelf are far quicker than one. It looks at a few, since a storm asks often.
func (r *round) mostOutrun(h *Host) bool {
	seen, quicker := 0, 0
	for other := range r.Pool.All() {
		if h.isOutrunBy(r.host(other.Num)) {
			quicker++
		}
		if seen++; seen == maxSamples {
			break
		}
	}
	return 2*quicker > seen
}

// maxReaders returns how many rebuilds of a shelf its sources can serve in a turn, from one to n.
func (r *round) maxReaders(need seats.Need, rec *group.Record) int {
	turn, source := r.turn(need, rec), r.bottleneckOf(need, rec)
	if source.typical {
		turn = max(r.deadline.Move(), source.sendTime)
	}
	return int(min(turn/max(source.sendTime, 1), time.Duration(rec.Code.N)))
}

// sourcesAreBusy reports whether a seat's first move must wait for others that read from its last sources.
// A source that can serve only one rebuild in a turn serves one at a time, whatever their groups.
func (r *round) sourcesAreBusy(h *history, rec *group.Record) bool {
	readers := r.maxReaders(h.need, rec)
	if other := r.soleReaders[r.bottleneckOf(h.need, rec).host]; readers == 1 && other != nil && !other.late(r.now) {
		return true
	}
	return r.readersBefore(h, rec) >= min(maxOnLastSources, readers)
}

// noteNewBottleneck holds to the same rule a first move that began while its group had better sources. One that is half done goes on.
func (r *round) noteNewBottleneck(h *history, rec *group.Record) {
	for _, mv := range h.moves {
		if mv.released || mv.Extra || mv.fixedLimit || mv.bottleneck != group.Vacant || r.maxReaders(h.need, rec) > 1 {
			continue
		}
		mv.bottleneck, mv.turn, mv.timed = r.bottleneckOf(h.need, rec).host, r.turn(h.need, rec), false
		mv.due = later(mv.due, r.now.Add(mv.turn))
		if other := r.soleReaders[mv.bottleneck]; other == nil || other.late(r.now) {
			r.soleReaders[mv.bottleneck] = mv
		} else if 2*mv.made < mv.Bytes {
			mv.Surplus.Store(true)
		}
	}
}

// readersBefore returns how many of the moves that are rebuilding lost shelves of a group a seat must wait for. It
// does not wait for a host's second try at a seat that has failed more often, or two seats that only liars can take would stop all others.
// Nor does it wait for a move that goes on only because its host says that it is advancing. Behind a
// bottleneck it waits for a finished shelf to take its seat, since that one is then a far better source.
func (r *round) readersBefore(h *history, rec *group.Record) (n int) {
	for _, mv := range r.movesIn[rec.ID] {
		yields := mv.secondTry && r.histories[mv.Shelf].failures > h.failures || r.now.Sub(mv.began) > mv.turns(maxTurns)
		reads := !mv.released || mv.bottleneck != group.Vacant && r.now.Sub(mv.releasedAt) < r.deadline.Grace()
		if reads && !mv.Extant && mv.Reason != seats.Holed && !yields {
			n++
		}
	}
	return n
}
