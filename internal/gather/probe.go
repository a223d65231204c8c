package gather

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Probe tests a complaint. It reads the batch around the stripe as a reader and a rebuilder would, and only
// then with proofs, so that the host cannot recognise a probe in time to behave. Each of those reads, and
// that of the head, may take req.Within.
//
// Bytes that an honest host would have checked and held back are [api.Wrong]. A piece that the host lacks,
// or a read too slow for any reader to wait, is [api.Withheld]. If only the rebuilder's read is that slow,
// it is [api.SharesLate]. A host that is merely slow is judged on the pieces that it had time for.
//
// A host is also [api.Wrong] if the complaint's evidence shows that it signed for a share that its block
// does not give. That catches a host that lies only once.
func (g *Gatherer) Probe(ctx context.Context, req api.ReadProbeRequest) api.Finding {
	finding, _ := g.probe(ctx, req, false)
	return finding
}

// ProbeStrictly is [Gatherer.Probe] with reads that break off at an error of the host's disk. It also reports whether
// any read failed. If none did, the host has said that it lacks what was [api.Withheld].
func (g *Gatherer) ProbeStrictly(ctx context.Context, req api.ReadProbeRequest) (_ api.Finding, failed bool) {
	return g.probe(ctx, req, true)
}

func (g *Gatherer) probe(ctx context.Context, req api.ReadProbeRequest, strict bool) (_ api.Finding, failed bool) {
	entry, index := req.Place.Entry, req.Source.Index
	if entry.Validate() != nil || index < 0 || index >= entry.Code.N {
		return api.Unreachable, true
	}
	// Use a new gatherer, which sends no complaints and affects no other read's scores.
	r, err := over(g.network, new(latency.Tracker), Options{}).newRun(req.Group, entry.Code, nil)
	if err != nil {
		return api.Unreachable, true
	}
	r.strict, r.permit = strict, func() *api.SignedPermit { return req.Permit }
	t := &prober{run: r, ReadProbeRequest: req, file: newFile(req.Place)}
	if t.headway, _ = ctx.Value(headwayKey{}).(*Headway); t.headway == nil {
		t.headway = new(Headway)
	}
	t.readAll(ctx)
	return t.finding(ctx), t.failed
}

func (t *prober) finding(ctx context.Context) api.Finding {
	switch {
	case t.wrong || t.isLiar(t.Source.Peer.ID):
		return api.Wrong
	case ctx.Err() != nil, t.silent && !t.answers(ctx):
		return api.Unreachable
	case t.silent || t.withheld:
		return api.Withheld
	case t.sharesLate:
		return api.SharesLate
	}
	return api.Served
}

// Headway follows a probe, for a caller that may not be there when it ends.
type Headway struct {
	served  atomic.Bool
	current atomic.Pointer[delivery]
}

type headwayKey struct{}

// Follow returns a context whose probes h follows.
func (h *Headway) Follow(ctx context.Context) context.Context {
	return context.WithValue(ctx, headwayKey{}, h)
}

// Made reports whether a read has been served since the last call, or one is bringing more than a trickle.
func (h *Headway) Made() bool {
	d := h.current.Load()
	return h.served.Swap(false) || d != nil && d.got.Load() > 0 && !trickle(d.got.Load(), time.Since(d.begun))
}

// prober is a probe under way.
type prober struct {
	*run
	api.ReadProbeRequest
	file    *file
	headway *Headway

	wrong, withheld bool
	silent          bool // a read failed, and it may be our own doing or the network's
	sharesLate      bool // the rebuilder's read failed
	failed          bool // a read ended in any error but that of a missing shelf
}

func (t *prober) readAll(ctx context.Context) {
	asRebuilder, asReader := shares(t.code, t.drawTarget()), blocks(t.code)
	batch := t.batchAround(asReader)
	if most := t.file.maxTrim(); most > 0 {
		asReader.trim = rand.IntN(most + 1)
	}
	unproved := [][]*row{t.ask(ctx, asReader, batch)}
	if !t.silent && (t.Permit != nil || !t.code.SharesAreSymbols()) {
		unproved = append(unproved, t.ask(rpc.WithClass(ctx, rpc.Repair), asRebuilder, t.batchAround(asRebuilder)))
		t.sharesLate, t.silent = t.silent, false // A storm excuses late shares, so they must not hide what the proofs would show.
	}

	for _, proof := range t.askProofs(ctx, batch) {
		t.wrong = t.wrong || t.disprovesReceipt(proof)
		for _, rows := range unproved {
			if at := slices.IndexFunc(rows, func(w *row) bool { return w.stripe == proof.stripe }); at >= 0 {
				t.wrong = t.wrong || t.contradicts(proof, claimsIn(rows[at])[0]) || claimsIn(rows[at])[0].failsProofs()
			}
		}
	}
}

// drawTarget returns the slot for which to ask for shares. If those of the complaint had proofs, it is that
// one: the proofs may be all that was wrong, and no signature covers them.
func (t *prober) drawTarget() int {
	if e := t.Evidence; e != nil && t.file.layout.ProvesShares(t.Source.Index, e.Receipt.Target) {
		return e.Receipt.Target
	}
	return (t.Source.Index + 1 + rand.IntN(max(t.code.N-1, 1))) % t.code.N
}

// disprovesReceipt reports whether a proved block shows that the host signed for a wrong share.
func (t *prober) disprovesReceipt(proof *row) bool {
	signed, ok := t.Evidence.Digest(t.network.name(), t.Source, t.Place.Entry.Root, proof.number)
	if !ok {
		return false
	}
	share, err := t.truePiece(proof, shares(t.code, t.Evidence.Receipt.Target), t.Source.Index)
	return err == nil && api.DigestOf(share) != signed
}

// askProofs reads the file's head, and then some blocks with their proofs.
func (t *prober) askProofs(ctx context.Context, stripes []stripe) []*row {
	rows := t.ask(ctx, heads(), []stripe{{file: t.file}})
	if len(rows) == 0 {
		return nil
	}
	head := headIn(rows[0])
	t.file.head = func() *slot.Head { return head }
	return t.ask(ctx, provedBy(t.Source), stripes)
}

// batchAround returns the batch in which a run over the whole file would read
// the probe's stripe, or for a brief probe that stripe alone. An empty file has none.
func (t *prober) batchAround(q query) (batch []stripe) {
	from, to := int64(0), t.file.layout.Stripes()
	if t.Brief {
		from, to = max(from, t.Stripe), min(to, t.Stripe+1)
	}
	for batch = range t.batches(q, t.file.stripes(from, to)) {
		if batch[len(batch)-1].number >= t.Stripe {
			break
		}
	}
	return batch
}

// handoverPolls is how often a read of a shelf that is being handed over is tried.
const handoverPolls = 16

// ask makes one read, and returns a row for each piece that came.
func (t *prober) ask(ctx context.Context, q query, stripes []stripe) (rows []*row) {
	if len(stripes) == 0 || t.silent {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, t.Within)
	defer cancel()
	var d *delivery
	take := func(piece []byte) bool {
		if piece == nil {
			t.withheld = true
		} else {
			w := newRow(stripes[0], t.code.N)
			w.put(d, piece)
			rows = append(rows, w)
		}
		stripes = stripes[1:]
		return true
	}
	var err error
	// A handover ends within a move, which is well inside the time allowed.
	for again := true; again; again = errors.Is(err, api.ErrHandingOver) && pause.For(ctx, t.Within/handoverPolls) {
		d = t.begin(t.Source, q)
		t.headway.current.Store(d)
		err = t.read(ctx, d, stripes, take)
	}
	t.headway.current.Store(nil)
	t.failed = t.failed || err != nil && rpc.CodeOf(err) != rpc.NotFound
	_, refused := errors.AsType[*rpc.Error](err)
	switch {
	case errors.Is(err, errWrong):
		t.wrong = true
	case refused:
		t.withheld = true
	case err != nil && (ctx.Err() == nil || !steady(d, t.Within)), err == nil && trickled(d):
		t.silent = true
	case !t.withheld:
		t.headway.served.Store(true)
	}
	return rows
}

// trickled reports whether a reply that has just ended came too slowly, once it had
// begun, for any reader to wait. A probe's time is enough to trickle a small file.
func trickled(d *delivery) bool { return trickle(d.got.Load(), time.Since(d.begun)-silenceTimeout) }

// steady reports whether a read that ran out of time was slow rather than
// stalled: it brought more than a trickle, and not all at the start.
func steady(d *delivery, within time.Duration) bool {
	return !trickle(d.got.Load(), within) && time.Duration(d.heard.Load()) > within/4
}

// answers tells a host that holds back from one that is not there.
func (t *prober) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, t.Within)
	defer cancel()
	return t.network.answers(ctx, t.Source.Peer)
}
