package audit

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// A host that hides small damage skips its scrub, and challenges seldom draw the bad cell. So once a week a group's keeper
// compares its shelves' fingerprints, each of which takes every byte. Those are only the hosts' word, and cost nobody a seat:
// a shelf whose fingerprint is odd or missing is read against the roots.

var (
	comparisonTask = &task.Kind{Name: "compare fingerprints", Limit: 1}
	// fullReadTask runs once for a host at a time, so a liar cannot take up all the room.
	fullReadTask = &task.Kind{Name: "read a shelf in full", Limit: 8}
)

// comparedAtOnce leaves each group four minutes at the target, where a keeper has 22,000.
const comparedAtOnce = 8

// NextComparison returns a group's first turn after some time. It goes by the ID alone, so no restart or change of keeper puts it off.
func NextComparison(d settings.Deadline, id group.ID, after time.Time) time.Time {
	week := d.Scrub()
	first := id.Made().Add(week - time.Duration(binary.BigEndian.Uint64(id[:])%uint64(week/2)))
	if first.After(after) {
		return first
	}
	return after.Add(week - after.Sub(first)%week)
}

// startComparisons compares the groups whose turn has come. Those that fall in a storm wait for its end.
// A keeper that has just started goes back a deadline, for the turns that it may have missed.
func (s *Service) startComparisons(v *view.View) {
	from, now := s.comparedThrough, time.Now()
	if from.IsZero() {
		from = s.Started.Add(-time.Duration(s.Deadline))
	}
	if now.Sub(from) < s.Deadline.Grace() || v.Session == 0 || s.Starting() || v.Phase == view.Scanning || s.load.InStorm() {
		return
	}
	started := s.Tasks.Start(comparisonTask, nil, func(ctx context.Context) error {
		var due []group.ID
		for rec := range s.Catalog.Groups() {
			if !NextComparison(s.Deadline, rec.ID, from).After(now) && s.View().Ours(rec.ID) {
				due = append(due, rec.ID)
			}
		}
		for batch := range slices.Chunk(due, comparedAtOnce) {
			task.Each(len(batch), func(i int) { s.compareGroup(ctx, batch[i]) })
		}
		return nil
	})
	if started {
		s.comparedThrough = now
	}
}

func (s *Service) compareGroup(ctx context.Context, id group.ID) {
	if ctx.Err() != nil || !s.groups.FetchList(ctx, id) {
		return
	}
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return
	}
	list, _ := s.Catalog.ListOf(rec)
	for places := range slices.Chunk(list, api.MaxChallenge) {
		asked, fingerprints := s.gatherFingerprints(ctx, rec, places)
		sound := largestAgreement(rec.Code, fingerprints)
		for i, seat := range rec.Seats {
			if asked[i] && sound[i] == nil {
				s.Tasks.Start(fullReadTask, seat.Host, func(ctx context.Context) error { return s.readInFull(ctx, seat.Host, id, list) })
			}
		}
	}
}

// gatherFingerprints returns, by index, which holders owe a fingerprint of some slots, and those that came.
// Holders that are away, or whose shelves are being repaired, owe none.
func (s *Service) gatherFingerprints(ctx context.Context, rec *group.Record, places group.List) (owed []bool, fingerprints [][]byte) {
	owed, fingerprints = make([]bool, rec.Code.N), make([][]byte, rec.Code.N)
	asking, cancel := context.WithTimeout(ctx, s.Deadline.AnswerLimit()+api.FingerprintTime(places.Span()))
	defer cancel()
	var factors slot.Seed
	rand.Read(factors[:])
	task.Each(len(rec.Seats), func(i int) {
		h := s.View().Host(rec.Seats[i].Host)
		held, holds := groups.HoldingOf(rec, h.Num)
		if !holds || !h.Reachable() || len(seats.Owed(rec, i, places)) < len(places) {
			return
		}
		q := challenge.NewQuestion(h.Record.Peer, held.Shelf, places)
		q.Fingerprint = factors
		a, _ := s.Challenger.Ask(asking, s.Client, q) // No answer is no fingerprint.
		owed[i] = !a.Slots.Loss() || s.RecordLoss(ctx, held, a.Slots) != nil
		if len(a.Fingerprint) == rec.Code.FingerprintSize() {
			fingerprints[i] = a.Fingerprint
		}
	})
	return owed, fingerprints
}

// agreementDraws nearly always finds the true fingerprints, under the default code, while up to a quarter of them are false.
const agreementDraws = 128

// largestAgreement returns the most fingerprints that it finds to lie on one codeword, with nil for the others.
func largestAgreement(code erasure.Code, fingerprints [][]byte) [][]byte {
	if code.Agree(fingerprints) {
		return fingerprints
	}
	best, most := make([][]byte, code.N), code.K
	for range agreementDraws {
		drawn, count := make([][]byte, code.N), 0
		for _, i := range node.Rand.Perm(code.N) {
			if drawn[i] = fingerprints[i]; drawn[i] != nil && (count < code.K || code.Agree(drawn)) {
				count++
			} else {
				drawn[i] = nil
			}
		}
		if count > most {
			best, most = drawn, count
		}
	}
	return best
}

// readInFull reads each stripe that a host owes, and complains of the first that is not served. The host's own keeper judges that.
func (s *Service) readInFull(ctx context.Context, num group.HostNum, id group.ID, list group.List) error {
	host, _ := s.Catalog.Host(num)
	for _, place := range list {
		for stripe := range place.Entry.Layout().Stripes() {
			c := catalog.Complaint{Group: id, Offset: place.Offset, Stripe: stripe, MadeMS: time.Now().UnixMilli()}
			req, _, owed := s.probeFor(host, c)
			if req.Brief = true; !owed {
				break
			}
			if found := probe.ReadByAnyPath(ctx, s.Node, req); found != api.Served && found != api.SharesLate {
				return s.saveComplaint(ctx, host, c)
			}
		}
	}
	return nil
}
