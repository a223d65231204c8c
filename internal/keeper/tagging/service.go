// Package tagging is a keeper's part in sums, which stand for most routine proofs once the admin has signed for them. Package sums has
// the arithmetic, and package audit sends the challenges. Under Merkle proofs this service does nothing.
//
//	secrets.go  The epoch's secret comes from the admin, or from another keeper of the set. It never enters the catalog.
//	survey.go   Each keeper walks the catalog now and then, for the share that is tagged and for its own groups that are not.
//	tag.go      It reads each such group once, gives the hosts their slots of the tag file, and notes that in the group's record.
//	mend.go     A shelf that lacks its tags, as a new one does, fetches them from the group's other hosts.
//	report.go   What status says.
//
// Nothing here bears on a file's safety: a slot with no tags gets a Merkle proof, and no host is blamed for its tags.
package tagging

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Service is safe for concurrent use.
type Service struct {
	*node.Node
	load   *load.Service
	groups *groups.Service

	secrets  secrets
	surveyed atomic.Pointer[survey]
	reader   reader
	pace     proofPace // only Tick uses it

	mu      sync.Mutex
	waiting []group.ID // this keeper's groups to tag next
	tagging map[group.ID]bool
	retries map[group.ID]retry
}

// retry puts off a group that could not be tagged, for twice as long each time.
type retry struct {
	at   time.Time
	wait time.Duration
}

// New returns the service. It starts nothing.
func New(n *node.Node, load *load.Service, groups *groups.Service) *Service {
	s := &Service{Node: n, load: load, groups: groups, tagging: map[group.ID]bool{}, retries: map[group.ID]retry{}}
	s.secrets.held.Store(new(n.Secrets))
	return s
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) {
	api.GiveSecrets.Handle(server, s.takeSecrets)
	secretsCall.Handle(server, s.showSecrets)
}

// Tick starts what is due.
func (s *Service) Tick(v *view.View) {
	epoch := s.Self.Trust().Set().Epoch.ID
	if epoch == 0 {
		s.PublishSums(node.SumsNews{})
		return
	}
	secret, known := s.secrets.of(epoch)
	s.publish(known)
	s.startSurvey(epoch)
	if !known {
		s.startAskingForSecrets(v)
	} else if s.mayRead(v) {
		s.startTagging(secret)
	}
}

// mayRead reports whether to take the hosts' links for tags. A keeper that is behind with its proofs goes on, since only tags will let it catch up.
func (s *Service) mayRead(v *view.View) bool {
	return v.Session != 0 && !s.Starting() && v.Phase != view.Scanning && !s.load.InStorm()
}

// SumsFor returns how a group's routine challenges may be answered, or nil if only by Merkle proofs.
// A catalog that has been lost knows of no tags, so it asks for a sum unless it knows that there are none.
func (s *Service) SumsFor(rec *group.Record) *challenge.Sums {
	epoch := s.Self.Trust().Set().Epoch.ID
	if t := rec.Tagging; epoch == 0 || rec.Stage == group.Open || t != nil && (t.Epoch != epoch || t.Files == 0) {
		return nil
	} else if secret, known := s.secrets.of(epoch); known {
		return &challenge.Sums{Secret: secret}
	}
	return nil
}

// HintFor is [Service.SumsFor] for a group whose tags are of an earlier epoch, and nil for any other.
func (s *Service) HintFor(rec *group.Record) *challenge.Sums {
	epoch := s.Self.Trust().Set().Epoch.ID
	if t := rec.Tagging; epoch == 0 || t == nil || t.Epoch == epoch || t.Files == 0 {
		return nil
	} else if secret, known := s.secrets.of(t.Epoch); known {
		return &challenge.Sums{Secret: secret, Hint: true}
	}
	return nil
}
