package keeper_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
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
		reader := s.network.Operator()
		_, err := api.NewKeepers(rpctest.Client(t, reader), []rpc.Peer{s.keeper.peer()}).Welcome(t.Context())
		if s.must(err); reader.Trust().Set().Honours(s.network.InvitationID("leaked")) {
			t.Error("a client honours the invitation again")
		}

		s.keeper.stop()
		s.erase(s.keeper)
		for _, n := range append(hosts, s.keeper) {
			s.start(n)
		}
		time.Sleep(2 * time.Duration(s.deadline))
		wantGuest("with hosts and no disk")
	})
}

// leaveUnfinished has three hosts of four prove a file's slots, which they then keep.
func leaveUnfinished(op byHand, data []byte) error {
	entry, slots := op.s.encode(data)
	offer, err := op.tryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
	if err == nil {
		op.send(offer, slots, 0, 1, 2)
		op.commit(offer)
		op.abandon(offer)
	}
	return err
}

// operatorWithRoomFor returns an operator whose quota is enough for one file of a size, and not for two.
func (s *swarm) operatorWithRoomFor(size int) *identity.Self {
	entry, _ := s.encode(random(size))
	return s.network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: catalog.Cost(entry) * 3 / 2})
}

func TestStoresThatAreNeverCommittedStayWithinAQuota(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"alone": ownGroup, "in a shared group": 1000} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newPatientSwarm(t)
			op := s.byHand(s.operatorWithRoomFor(size))
			s.must(leaveUnfinished(op, random(size)))
			for _, want := range []rpc.Code{rpc.Busy, rpc.Denied} {
				if err := leaveUnfinished(op, random(size)); rpc.CodeOf(err) != want {
					t.Fatalf("a second file got %v, and not %v", err, want)
				}
				time.Sleep(s.deadline.CallTimeout())
			}
		})
	}
}

func TestOneFileCannotBeLeftUnfinishedWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newPatientSwarm(t), random(1000)
		op := s.byHand(s.operatorWithRoomFor(len(data)))
		var broken error
		for copies := 1; leaveUnfinished(op, data) == nil; copies++ {
			if copies > 1+s.code.N {
				t.Fatalf("it has left %d copies", copies)
			} else if copies > 1 {
				broken = errors.New("hosts keep several copies under a quota for one")
			}
		}
		knownbug.Shows(t, "B1714", broken)
	})
}

func TestAFailedStoreDeniesNoneThatFitsTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newPatientSwarm(t), random(ownGroup)
		key := s.operatorWithRoomFor(ownGroup)
		op := s.byHand(key)
		unsent, _ := s.encode(random(ownGroup))
		op.abandon(op.offer(api.OfferRequest{Files: []slot.Entry{unsent}}))
		if _, err := s.clientOf(key).Put(t.Context(), bytes.NewReader(random(ownGroup)), ownGroup); err != nil {
			t.Errorf("after a ticket that left nothing: %v", err)
		}

		key = s.operatorWithRoomFor(ownGroup)
		s.must(leaveUnfinished(s.byHand(key), data))
		if _, err := s.clientOf(key).Put(t.Context(), bytes.NewReader(data), ownGroup); err != nil {
			t.Errorf("a second try: %v", err)
		}
	})
}

// B1903, B2011.
func TestANewNetworkStoresAfterARestartUnderALaterSet(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startUnfoundedSwarm(t, rpctest.NewNetwork(), 4, 7, settings.DefaultDeadline, false)
		s.awaitGoodHosts()
		s.put(1000)
		s.announce(s.network.Set(2, s.code, s.deadline))
		s.keeper.stop()
		s.start(s.keeper)
		const soon = 30 * time.Second
		if time.Sleep(soon); !s.anyStatus().Storing {
			t.Errorf("stores are refused %v after a plain restart", soon)
		}
		if time.Sleep(s.deadline.Grace()/2 - soon); !s.anyStatus().Storing {
			t.Error("stores are refused")
		}
	})
}
