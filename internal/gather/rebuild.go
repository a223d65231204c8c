package gather

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Shelf is where slots are rebuilt.
type Shelf interface {
	// Slot opens what is left of a slot.
	Slot(offset int64) (*slot.Stored, error)
	// Restore keeps the body that write gives it, or fails with
	// [slot.ErrDamaged] if that does not match the slot's root. It may call write twice.
	Restore(place group.Place, head slot.Head, write func(body io.Writer) error) error
}

// Job names the slots to rebuild on one shelf.
type Job struct {
	ID     group.ShelfID
	Shelf  Shelf
	Places group.List // valid, and all under one code
	// WriteOffs are never read to make other slots. Those of the shelf's own index
	// are copied if a source has them, and are no holes if none has.
	WriteOffs group.WriteOffs
	// Sources is asked afresh for each batch. Those of the shelf's own index are
	// copied from.
	Sources func() []api.Source
	// Permit, if not nil, is asked afresh for each request for shares.
	Permit func() *api.SignedPermit
	// Progress is told, as pieces arrive, how many bytes of slots they are worth.
	// Work that must be done again counts again.
	Progress func(bytes int)
	// Made, if not nil, is shown each block as it is written, before its slot has been checked.
	Made func(offset, stripe int64, block []byte)
	// Spoiled, if not nil, is told at once of each slot that may end in [Gaps.Miscoded].
	Spoiled func(offset int64)
	// Grace, if not zero, is how long the caller can bear to see no progress.
	// Silent sources are given up on well within it, unless no slot can be made without them.
	Grace time.Duration
	// Extra makes its reads yield to those of other repairs.
	Extra bool
	// Background makes them yield to all else.
	Background bool
}

// Gaps lists the slots that could not be made, by offset.
type Gaps struct {
	Holes    []int64
	Miscoded []int64 // those holes that failed their roots, though no helper was found to have lied
}

// Rebuild makes a job's slots from other hosts. What they cannot supply leaves a
// gap and holds up no other slot. An error is the shelf's own, or that of ctx.
func (g *Gatherer) Rebuild(ctx context.Context, job Job) (Gaps, error) {
	if job.Places = job.worthTrying(); len(job.Places) == 0 {
		return Gaps{}, nil
	}
	r, err := g.newRun(job.ID.Group, job.Places[0].Entry.Code, job.Sources)
	if err != nil {
		return Gaps{}, err
	}
	r.limitWaits(job.Grace)
	m := &rebuild{run: r, Job: job}
	if gaps, err := m.makeAll(ctx); err != nil || !m.needsLateSource() {
		return gaps, err
	}
	// Keepers count a host's slots for as long as it answers within a grace, so a rebuild must be able to use them.
	if r, err = g.newRun(r.group, r.code, job.heardSources); err != nil {
		return Gaps{}, err
	}
	r.silenceTimeout, r.watchdog = job.Grace, newWatchdog(2*job.Grace)
	return (&rebuild{run: r, Job: job}).makeAll(ctx)
}

// needsLateSource reports whether the rebuild made no slot, and gave up on a source that its keeper hears. To wait for that one keeps no good slot waiting.
func (m *rebuild) needsLateSource() bool {
	if m.Grace == 0 || m.Extra || m.Background || m.made > 0 || len(m.gaps.Holes) == 0 || len(m.gaps.Miscoded) > 0 {
		return false
	}
	heard := m.heardSources()
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(heard, func(s api.Source) bool { return m.timedOut[s.Peer.ID] })
}

func (job Job) heardSources() []api.Source {
	return slices.DeleteFunc(slices.Clone(job.Sources()), func(s api.Source) bool { return s.Silent })
}

// makeAll tries each of the job's slots.
func (m *rebuild) makeAll(ctx context.Context) (_ Gaps, err error) {
	r, job := m.run, m.Job
	if r.progress = job.Progress; job.Permit != nil {
		r.permit = job.Permit
	}
	r.awaitsRoom = true
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.worthPolling(job.Places) {
		r.pollLoad(ctx)
	}
	if ctx = rpc.WithClass(ctx, rpc.Repair); job.Extra {
		ctx = rpc.WithClass(ctx, rpc.ExtraRepair)
	} else if job.Background {
		ctx = rpc.WithClass(ctx, rpc.Background)
	}
	files := r.files(ctx, job.Places)
	for _, f := range files {
		f.writtenOff = job.WriteOffs.Of(f.Offset)
	}
	for len(files) > 0 {
		if files, err = m.pass(ctx, files); err != nil {
			return Gaps{}, err
		}
	}
	if err := m.redoSpoiled(ctx); err != nil {
		return Gaps{}, err
	}
	slices.Sort(m.gaps.Holes)
	slices.Sort(m.gaps.Miscoded)
	return m.gaps, nil
}

// worthTrying leaves out the written-off slots, unless there is a host to copy them from.
func (job Job) worthTrying() group.List {
	if slices.ContainsFunc(job.Sources(), func(s api.Source) bool { return s.Index == job.ID.Index && !s.Silent }) {
		return job.Places
	}
	return slices.DeleteFunc(slices.Clone(job.Places), func(p group.Place) bool { return job.WriteOffs.Of(p.Offset).Has(job.ID.Index) })
}

// rebuild is a run over the files of a shelf.
//
// A slot that fails its root has a lying helper, or was wrongly encoded. Telling which
// takes several round trips and many times the slot's bytes, and an operator can store
// thousands of such files. So that work has a limit while other files wait for it.
type rebuild struct {
	*run
	Job
	gaps    Gaps
	made    int           // slots
	spoiled []spoiled     // put off until the other files are made
	wasted  time.Duration // spent on spot checks that caught no liar

	lacksShares atomic.Bool // the latest race for shares left blocks to be made in other ways
}

// spoiled is a file whose slot failed its root, with what went into each stripe.
type spoiled struct {
	*file
	claims [][]claim
}

// The limits on that work, as fractions of the grace. Together they leave most of the three graces that a
// keeper waits for the smallest shelf.
const (
	spotChecksPerGrace = 8
	redoPerGrace       = 4
)

// within returns a context that ends once an nth of the grace is spent.
func (m *rebuild) within(ctx context.Context, nth, spent time.Duration) (context.Context, context.CancelFunc) {
	if m.Grace == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, m.Grace/nth-spent)
}

// pass makes slots the quick way, from unproved shares. Once it has caught a liar, what it read ahead is
// probably spoiled too, so it returns the files that are left for a fresh pass.
func (m *rebuild) pass(ctx context.Context, files []*file) (left []*file, err error) {
	liars := m.liarsCaught()
	blocks := m.stream(ctx, files, shares(m.code, m.ID.Index), m.withoutHelpers(liars > 0))
	defer blocks.stop()
	blocks.fill() // The first heads come with the first batch.
	for i, f := range files {
		claims := make([][]claim, f.layout.Stripes())
		err := m.write(ctx, f, blocks, func(b made) { claims[b.row.number] = append(claims[b.row.number], b.claims...) })
		damaged := errors.Is(err, slot.ErrDamaged)
		switch {
		case damaged && m.spotCheck(ctx, f, claims), errors.Is(err, ErrTooFew) && liars == 0 && m.liarsCaught() > 0:
			return files[i:], nil
		case damaged:
			if m.spoiled = append(m.spoiled, spoiled{f, claims}); m.Spoiled != nil {
				m.Spoiled(f.Offset)
			}
		default:
			if err := m.settle(ctx, f, err); err != nil {
				return nil, err
			}
		}
	}
	return nil, nil
}

// redoSpoiled makes the spoiled slots from proved blocks, the smallest first, until its time is up. If the
// job has made no slot yet, no good slot is kept waiting, so the current one may finish.
func (m *rebuild) redoSpoiled(ctx context.Context) error {
	limited, cancel := m.within(ctx, redoPerGrace, 0)
	defer cancel()
	slices.SortStableFunc(m.spoiled, func(a, b spoiled) int { return cmp.Compare(a.Entry.Size, b.Entry.Size) })
	for _, s := range m.spoiled {
		err := errMiscoded
		if limited.Err() == nil && m.made == 0 {
			err = m.redo(ctx, s.file, s.claims)
		} else if limited.Err() == nil {
			if err = m.redo(limited, s.file, s.claims); errors.Is(err, ErrTooFew) && limited.Err() != nil {
				err = errMiscoded
			}
		}
		if err := m.settle(ctx, s.file, err); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// withoutHelpers returns the query for making a block from k other blocks, when shares cannot be had.
// Proofs add half as much again to a padded block. So they are asked for only once there is a known liar,
// which is trusted with nothing else and may be one of the last k sources.
func (m *rebuild) withoutHelpers(liars bool) query {
	q := proved(m.code, m.ID.Index)
	if !liars && m.code.D > m.code.K {
		q.form = api.Blocks
	}
	return q
}

// spotCheck compares some stripes of a spoiled slot with proved blocks, until every source has been checked
// once, and reports whether it found a liar. It usually does, and shares from the other helpers then cost a
// quarter of what k blocks would.
func (m *rebuild) spotCheck(ctx context.Context, f *file, claims [][]claim) bool {
	began := time.Now()
	// A check that has begun is finished, as it may take a slow link longer than the limit.
	limit, cancel := m.within(ctx, spotChecksPerGrace, m.wasted)
	defer cancel()
	checked, checks := map[identity.ID]bool{}, 0
	fresh := func(c claim) bool { return !checked[c.source.Peer.ID] }
	for _, n := range rand.Perm(len(claims)) {
		if m.anyLied(claims) || checks == max(len(claims)/2, 1) || limit.Err() != nil {
			break
		} else if !slices.ContainsFunc(claims[n], fresh) {
			continue
		}
		found := suspects{}
		proof := m.race(ctx, proved(m.code, noTarget), []stripe{{f, int64(n)}})[0]
		m.compare(claims[n], proof, found)
		m.askSuspects(ctx, found)
		for _, c := range claims[n] {
			checked[c.source.Peer.ID] = true
		}
		checks++
	}
	lied := m.anyLied(claims)
	if !lied {
		m.wasted += time.Since(began)
	}
	return lied
}

// anyLied reports whether any of the claims came from a known liar, wherever it was caught.
func (m *rebuild) anyLied(claims [][]claim) bool {
	return slices.ContainsFunc(claims, func(stripe []claim) bool {
		return slices.ContainsFunc(stripe, func(c claim) bool { return m.isLiar(c.source.Peer.ID) })
	})
}

var errMiscoded = errors.New("the file seems to be wrongly encoded")

// redo makes a slot from proved blocks, and finds whose claims spoiled it.
func (m *rebuild) redo(ctx context.Context, f *file, claims [][]claim) error {
	found := suspects{}
	defer m.askSuspects(ctx, found)
	// A copy comes second here, as only k blocks show what the helpers owed.
	blocks := m.stream(ctx, []*file{f}, proved(m.code, noTarget), proved(m.code, m.ID.Index))
	defer blocks.stop()
	err := m.write(ctx, f, blocks, func(b made) { m.compare(claims[b.row.number], b.row, found) })
	if !errors.Is(err, slot.ErrDamaged) {
		return err
	}

	data := m.stream(ctx, []*file{f}, provedData(m.code, m.ID.Index))
	defer data.stop()
	if err = m.write(ctx, f, data, func(made) {}); errors.Is(err, slot.ErrDamaged) || errors.Is(err, ErrTooFew) {
		return errMiscoded
	}
	return err
}

// settle records how a file ended, and returns an error that must end the run.
func (m *rebuild) settle(ctx context.Context, f *file, err error) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err == nil:
		m.made++
		return nil
	case !errors.Is(err, ErrTooFew) && !errors.Is(err, errMiscoded):
		return err
	case f.writtenOff.Has(m.ID.Index):
		return nil
	case errors.Is(err, errMiscoded):
		m.gaps.Miscoded = append(m.gaps.Miscoded, f.Offset)
	}
	m.gaps.Holes = append(m.gaps.Holes, f.Offset)
	return nil
}

// write restores one slot from a stream, and shows each block to seen.
func (m *rebuild) write(ctx context.Context, f *file, blocks *stream, seen func(made)) error {
	defer blocks.leave(f)
	head := f.head()
	if head == nil {
		return ErrTooFew
	}
	calls := 0
	return m.Shelf.Restore(f.Place, *head, func(body io.Writer) error {
		if calls++; calls > 1 {
			blocks = m.stream(ctx, []*file{f}, blocks.ways...)
			defer blocks.stop()
		}
		for range f.layout.Stripes() {
			next := blocks.next()
			if next.err != nil {
				return next.err
			}
			seen(next)
			if m.Made != nil {
				m.Made(f.Offset, next.row.number, next.block)
			}
			if _, err := body.Write(next.block); err != nil {
				return err
			}
		}
		return nil
	})
}
