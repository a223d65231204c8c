package fitness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// ErrRestart ends a keeper that only a new process can bring back into the quorum.
var ErrRestart = errors.New("etcd has stopped, so this keeper must be started again")

// memberFailure returns why this keeper's own etcd has stopped for good, if it has.
func (s *Service) memberFailure() error {
	if s.member == nil {
		return nil
	}
	return s.member.Failure()
}

// awaitsFormer returns an error that names the former members that this keeper's etcd is waiting for, if any.
func (s *Service) awaitsFormer() error {
	if s.member == nil {
		return nil
	}
	return s.member.Waiting()
}

// LacksVote reports whether this keeper is a member that is not part of a quorum. It can still do its
// work, through the other members, but the quorum would not survive the loss of as many of those.
func (s *Service) LacksVote() bool { return s.member != nil && !s.member.Votes() }

// VoteOverdue returns for how long a keeper that has a session has lacked its vote, and whether that is over a grace.
func (s *Service) VoteOverdue(keeper identity.ID) (time.Duration, bool) {
	lacked := s.Health.WithoutVote()
	if keeper != s.ID() {
		gossip, _ := s.members.LastGossip(keeper)
		lacked = gossip.WithoutVote
	}
	return lacked, lacked > s.Deadline.Grace()
}

func (s *Service) reportVotes(v *view.View, r *api.SwarmReport) {
	for _, keeper := range v.Keepers {
		if lacked, overdue := s.VoteOverdue(keeper.Peer.ID); overdue {
			r.KeepersAbsent++
			r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s has had no vote for %v, so the quorum counts it as down: "+
				"check its log, its keeper.toml, and the members' ports", keeper.Peer.Addr, lacked.Round(time.Second)))
		} else if by := s.notHearing(v, keeper.Peer.ID); len(by) > 0 {
			r.Warnings = append(r.Warnings, fmt.Sprintf("the etcd of keeper %s has not been heard by %s for over %v, so the quorum may not survive the loss of another member: "+
				"check that it runs, and the members' ports", keeper.Peer.Addr, strings.Join(by, " or "), quorum.UnheardAfter))
		}
	}
}

// notHearing returns the addresses of the keepers whose etcd has lately had nothing from a member's.
func (s *Service) notHearing(v *view.View, member identity.ID) (addrs []string) {
	for _, keeper := range v.Keepers {
		unheard := s.Health.RaftUnheard()
		if keeper.Peer.ID != s.ID() {
			gossip, _ := s.members.LastGossip(keeper.Peer.ID)
			unheard = gossip.RaftUnheard
		}
		if slices.Contains(unheard, member) {
			addrs = append(addrs, keeper.Peer.Addr)
		}
	}
	return addrs
}

// AwaitRestart ends a keeper whose etcd has failed, so that it is started again. While
// its disk fails it could not start, and is more use running: it answers look-ups, and
// status says why. A lack of descriptors is no reason to wait, as a new process has them.
func (s *Service) AwaitRestart(ctx context.Context) error {
	const checks = 3 // in a row, so that the disk has had a test write since
	for sound := 0; sound < checks; sound++ {
		if !pause.For(ctx, s.Deadline.HealthCheck()) {
			return nil
		} else if err := s.Catalog.DiskError(); s.memberFailure() == nil || err != nil && !node.IsLocal(err) {
			sound = -1
		}
	}
	return fmt.Errorf("%w: %w", ErrRestart, s.memberFailure())
}
