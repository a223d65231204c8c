// Package generation notices that the catalog has gone back in time.
//
// Keepers give each host a signed mark of how far the catalog has come, and a signed
// tally of who holds seats. A host that brings a mark that the catalog does not know
// begins a new generation, and so does a keeper whose own mirror had one. The keepers then wait for the hosts in the tally to show their
// shelves to package recovery, and never say not_found again.
package generation

import (
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/trust"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	load  *load.Service
	trust *trust.Service

	tallier  tallier
	checking pause.Mutex // many hosts bring the same unknown mark at once
	restored atomic.Bool // see [restoredFile]
	refused  atomic.Bool // see [ErrNeedlessRestore]
	runNoted atomic.Bool

	shownNoted time.Duration // a steady time; only the tick uses it
}

// New returns the service. It starts nothing. restored is what [NoteRestore] reported.
func New(n *node.Node, load *load.Service, trust *trust.Service, restored bool) *Service {
	s := &Service{Node: n, load: load, trust: trust}
	s.restored.Store(restored)
	return s
}

// Tick begins a generation or ends its wait, if either is due, and renews the tally and the list of forgotten hosts.
func (s *Service) Tick(v *view.View) {
	s.noteRun(v)
	if s.beginOrEnd(v); v.Session != 0 {
		s.signTally(v)
		s.noteShown(v)
	}
}

// TallyFor returns the tally if a host that has the given signature should be sent it,
// and else nil. It may be called only within a tick.
func (s *Service) TallyFor(v *view.View, host identity.ID, has []byte) *api.SignedTally {
	if has == nil && s.awaitsTestimony(v, host) {
		return nil // With a tally it would pass for a host that [belief.Generation.KeptItsDisk].
	}
	return s.tallier.newsFor(v, host, has)
}
