package generation

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// tallier keeps the [group.Tally] that this keeper gives its hosts. Only the tick uses it.
type tallier struct {
	signed            api.SignedTally // empty while there is none to give
	tally             group.Tally
	waiting           bool          // when it was made
	counted, signedAt time.Duration // steady times
}

// Each tally goes to every host, which syncs it to disk, so they are spaced out.
const (
	// hostsPerBeat has them further apart in a larger swarm: 13 minutes at 40,000 hosts.
	hostsPerBeat = 256
	// A change of less than smallChange of the seats can wait for ten beats.
	smallChange = 1.0 / 64
)

// drawInterval is the least time between two draws of the hosts that hold seats.
func (s *Service) drawInterval(v *view.View) time.Duration {
	return s.load.UpkeepInterval(0) + s.Deadline.Beat()*time.Duration(len(v.Hosts)/hostsPerBeat)
}

// signTally signs a new tally when the hosts to be named have changed, or its clock has.
func (s *Service) signTally(v *view.View) {
	t, g := &s.tallier, v.Generation
	if !g.Complete() && !g.HasTally() {
		return
	}
	current := t.tally.Signed.Generation == g.Number && t.waiting != g.Complete()
	if current && s.SteadyTime()-t.counted < s.drawInterval(v) {
		return
	}
	tally := s.Catalog.Tally()
	moved := max(tally.Holders.Moved(t.tally.Holders), tally.Later.Moved(t.tally.Later), tally.Witnesses.Moved(t.tally.Witnesses))
	canWait := moved == 0 && tally.Clock <= t.tally.Clock || moved < smallChange && s.SteadyTime()-t.signedAt < s.Deadline.NewsInterval()
	canWait = canWait && tally.Invitations == t.tally.Invitations
	if t.counted = s.SteadyTime(); tally.IsZero() || current && canWait {
		return
	}
	t.signed, t.signedAt = api.SignedTally(identity.Sign(s.Self, tally)), t.counted
	t.tally, t.waiting = tally, !g.Complete()
}

// awaitsTestimony reports whether the catalog would rely on a host's word that it has not gone back. It does not once enough
// other witnesses have answered.
func (s *Service) awaitsTestimony(v *view.View, host identity.ID) bool {
	return v.Generation.ReliesOn(host, time.Now(), v.ScanAge, s.Deadline) && !s.IsWitnessed(v)
}

// newsFor returns the tally, if a host should be given it.
func (t *tallier) newsFor(v *view.View, host identity.ID, has []byte) *api.SignedTally {
	erased := has == nil && t.waiting && t.tally.Holders.Has(host) // see [belief.Generation.KeptItsDisk]
	if t.tally.Signed.Generation != v.Generation.Number || erased || slices.Equal(has, t.signed.Sig) {
		return nil
	}
	return new(t.signed)
}
