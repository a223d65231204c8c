package quorum

import (
	"fmt"
	"time"
)

// invitation lets the members who were idle at a founding copy the founder's
// log without a quorum's say-so. That is safe because they have not yet been
// in this cluster, so they have no vote or acknowledgement to forget.
type invitation struct {
	guests []uint64 // their nonces
	image  image
	until  time.Time // zero while the founder is still starting
}

func (inv *invitation) openFor(d time.Duration) *invitation {
	return &invitation{inv.guests, inv.image, time.Now().Add(d)}
}

func (inv *invitation) nonces() []uint64 {
	if inv == nil || !inv.until.IsZero() && time.Until(inv.until) < 0 {
		return nil
	}
	return inv.guests
}

// clockBits is how many of a term's low bits count seconds.
const clockBits = 40

// leastTerm returns the lowest term for a new cluster. Its high bits have the set that made the members. A log that has come
// through that change has all that was committed before, so it must beat any cluster that the old members found afterwards.
//
// Where a majority of disks went back in time, terms can repeat. Then the clock makes the later history win. A wrong clock only loses that nicety.
func leastTerm(change uint64, now time.Time) uint64 {
	return change<<clockBits + uint64(max(now.Unix(), 0))
}

// found starts a new cluster on our own log, uncommitted entries and all: with
// the others' disks in doubt, we cannot know that they were not committed.
func (n *Node) found(view view) error {
	guests, term := view.founding()
	img := n.image
	img.Cluster = newNonce()
	// A lone leader answers reads at once, from what it knows to be committed.
	img.settled = len(n.cfg.Members) == 1
	img.Term = max(term, leastTerm(n.cfg.lastChange(), time.Now()))

	inv := &invitation{guests: guests, image: img}
	n.publish(status{Phase: copying, Cluster: img.Cluster}, nil, inv)
	if err := n.disk.stage(img, n.cfg.Members[n.index], func(path string) error {
		return refoundDatabase(path, img.database, n.cfg.Members)
	}); err != nil {
		return fmt.Errorf("found a cluster: %w", err)
	}
	n.log.Info("founding the quorum", "present", len(guests), "members", len(n.cfg.Members), "index", img.end().Index)
	return n.enterCluster(img.Cluster, inv)
}
