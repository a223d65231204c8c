package gather

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/pause"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Try tests a complaint. It reads the batch around the stripe as a rebuilder and
// a reader would, and only then with proofs, so the host cannot know a trial in
// time to behave. Each of those reads, and that of the head, has trial.Within.
//
// Bytes that an honest host would have checked and held back are [wire.Wrong].
// A piece that it lacks, or a read that brings none or a trickle, is [wire.Withheld]. A host
// that is merely slow is judged on the pieces that it had time for.
//
// So that it need not be caught in the act, a host is also [wire.Wrong] if the
// trial's evidence shows that it signed for a share that its block does not give.
func (g *Gatherer) Try(ctx context.Context, trial wire.Trial) wire.Finding {
	entry, index := trial.Place.Entry, trial.Source.Index
	if entry.Validate() != nil || index < 0 || index >= entry.Code.N {
		return wire.Unreachable
	}
	// A gatherer of its own, which complains to nobody and colours no other read.
	r, err := over(g.network, Options{}).newRun(trial.Group, entry.Code, nil)
	if err != nil {
		return wire.Unreachable
	}
	t := &hearing{run: r, Trial: trial, file: newFile(trial.Place)}
	t.hear(ctx)
	switch {
	case t.wrong || t.isLiar(t.Source.Peer.ID):
		return wire.Wrong
	case ctx.Err() != nil, t.silent && !t.answers(ctx):
		return wire.Unreachable
	case t.silent || t.withheld:
		return wire.Withheld
	}
	return wire.Served
}

// hearing is a trial under way.
type hearing struct {
	*run
	wire.Trial
	file *file

	wrong, withheld bool
	silent          bool // a read failed, and it may be our own doing or the network's
}

func (t *hearing) hear(ctx context.Context) {
	target := (t.Source.Index + 1 + rand.IntN(max(t.code.N-1, 1))) % t.code.N
	asRebuilder, asReader := shares(t.code, target), blocks(t.code)
	batch := t.batchAround(asReader)
	unproved := [][]*row{
		t.ask(wire.WithClass(ctx, wire.Repair), asRebuilder, t.batchAround(asRebuilder)),
		t.ask(ctx, asReader, batch),
	}

	for _, proof := range t.askProofs(ctx, batch) {
		t.wrong = t.wrong || t.belies(proof)
		for _, rows := range unproved {
			if at := slices.IndexFunc(rows, func(w *row) bool { return w.stripe == proof.stripe }); at >= 0 {
				t.wrong = t.wrong || t.contradicts(proof, claimsIn(rows[at])[0])
			}
		}
	}
}

// belies reports whether a proved block shows that the host signed for a wrong share.
func (t *hearing) belies(proof *row) bool {
	signed, ok := t.Evidence.Digest(t.Source, t.Place.Entry.Root, proof.number)
	if !ok {
		return false
	}
	share, err := t.owed(proof, shares(t.code, t.Evidence.Receipt.Target), t.Source.Index)
	return err == nil && wire.DigestOf(share) != signed
}

// askProofs reads the file's head, and then some blocks with their proofs.
func (t *hearing) askProofs(ctx context.Context, stripes []stripe) []*row {
	rows := t.ask(ctx, heads(), []stripe{{file: t.file}})
	if len(rows) == 0 {
		return nil
	}
	head := headIn(rows[0])
	t.file.head = func() *slot.Head { return head }
	return t.ask(ctx, provedBy(t.Source), stripes)
}

// batchAround returns the batch in which a run over the whole file would read
// the trial's stripe. An empty file has none.
func (t *hearing) batchAround(q query) (batch []stripe) {
	for batch = range t.batches(q, t.file.stripes(0, t.file.layout.Stripes())) {
		if batch[len(batch)-1].number >= t.Stripe {
			break
		}
	}
	return batch
}

// handoverPolls is how often a read of a shelf that is being handed over is tried.
const handoverPolls = 16

// ask makes one read, and returns a row for each piece that came.
func (t *hearing) ask(ctx context.Context, q query, stripes []stripe) (rows []*row) {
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
	for again := true; again; again = errors.Is(err, wire.ErrHandingOver) && pause.For(ctx, t.Within/handoverPolls) {
		d = t.begin(t.Source, q)
		err = t.read(ctx, d, stripes, take)
	}
	_, refused := errors.AsType[*wire.Error](err)
	switch {
	case errors.Is(err, errWrong):
		t.wrong = true
	case refused:
		t.withheld = true
	case err != nil && (ctx.Err() == nil || !steady(d, t.Within)), err == nil && dripped(d):
		t.silent = true
	}
	return rows
}

// sharers is how many readers a host on trial may be dividing its link among.
const sharers = 4

// dripped reports whether a reply that has just ended came too slowly, once it had
// begun, for any reader to wait. A trial's time is enough to trickle a small file.
func dripped(d *delivery) bool { return trickle(sharers*d.got.Load(), time.Since(d.begun)-patience) }

// steady reports whether a read that ran out of time was slow rather than
// stalled: it brought more than a trickle, and not all at the start. Others
// are reading too, and the host may have no more to give between them.
func steady(d *delivery, within time.Duration) bool {
	return !trickle(sharers*d.got.Load(), within) && time.Duration(d.heard.Load()) > within/4
}

// answers tells a host that holds back from one that is not there.
func (t *hearing) answers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, t.Within)
	defer cancel()
	return t.network.answers(ctx, t.Source.Peer)
}
