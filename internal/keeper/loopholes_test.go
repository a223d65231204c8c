package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// revokeAndForget revokes an invitation, and returns a later set from an older copy of the admin's folder.
func (s *swarm) revokeAndForget(invitation string) identity.SignedSet {
	s.revokeInvitation(2, invitation)
	s.network.RevokedInvitations = nil
	return s.network.Set(3, s.code, s.deadline)
}

// B1716.
func TestAnAnnouncedSetUndoesNoRevocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		_, err := api.AnnounceSet.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), s.revokeAndForget("leaked"))
		if rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("the admin got %v", err)
		}
	})
}

func TestASetInAKeepersSettingsUndoesNoRevocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newClosedSwarm(t)
		s.set = s.revokeAndForget("leaked")
		wantGuest := func(when string) {
			h := s.addInvited("leaked")
			status := s.awaitStatus("a host to join", func(r api.SwarmReport) bool {
				return slices.ContainsFunc(r.Hosts, func(r api.HostReport) bool { return r.ID == h.self.ID() })
			})
			if h.stop(); lineOf(status, h).Invitation != "" {
				t.Errorf("%s, the keeper honours the invitation again", when)
			}
		}
		hosts := slices.Clone(s.hosts)
		for _, n := range append(hosts, s.keeper) {
			n.stop()
		}
		s.start(s.keeper)
		wantGuest("with its disk and no host")

		s.keeper.stop()
		s.erase(s.keeper)
		for _, n := range append(hosts, s.keeper) {
			s.start(n)
		}
		time.Sleep(2 * time.Duration(s.deadline))
		wantGuest("with hosts and no disk")
	})
}

func TestStoresThatAreNeverCommittedStayWithinAQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		op := s.byHand(s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: ownGroup * 3 / 2}))
		var broken error
		for files := 1; files <= 4; files++ {
			entry, slots := s.encode(random(ownGroup))
			offer, err := op.tryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
			if err != nil {
				break
			}
			op.send(offer, slots, 0, 1, 2)
			op.commit(offer) // Three hosts prove their slots, and keep them.
			if op.abandon(offer); files > 1 {
				broken = fmt.Errorf("hosts keep %d files under a quota for one", files)
			}
		}
		knownbug.Shows(t, "B1714", broken)
	})
}
