package members

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

func (s *Service) hello(_ context.Context, from rpc.Caller, _ rpc.None) (api.Welcome, error) {
	w := s.welcome()
	w.Seen = from.IP.String()
	return w, nil
}

func (s *Service) welcome() api.Welcome {
	v, w := s.View(), api.Welcome{Set: s.Self.Trust().SignedSet(), Overruled: s.Self.Trust().Overruled(), Settings: s.CurrentSettings()}
	for _, keeper := range v.Keepers {
		if slices.Contains(v.Working, keeper.Peer.ID) {
			w.Keepers = append(w.Keepers, keeper.Peer)
		} else {
			w.Resting = append(w.Resting, keeper.Peer)
		}
	}
	return w
}

// maxLabel bounds what a stranger can have written into the catalog.
const maxLabel = 128

// Join enrols a host, or records its new address, region or voucher.
func (s *Service) Join(_ context.Context, from rpc.Caller, req api.JoinRequest) (api.Welcome, error) {
	if _, _, err := net.SplitHostPort(req.Addr); err != nil || max(len(req.Addr), len(req.Alt)) > maxLabel || len(req.Region) > maxLabel {
		return api.Welcome{}, rpc.Errorf(rpc.Usage, "a host's address must be host:port, and it and the region at most %d bytes", maxLabel)
	}
	if s.Self.Trust().Revoked(from.ID) {
		s.noteRevoked(from, req)
		return api.Welcome{}, rpc.Errorf(rpc.Denied, "host %s: %v", from.ID.Short(), identity.ErrRevoked)
	} else if s.View().Session == 0 {
		s.followForReaders(from, req)
		return api.Welcome{}, s.Unavailable()
	}
	applicant := catalog.Host{
		Peer: rpc.Peer{ID: from.ID, Addr: req.Addr}, Region: req.Region, Voucher: req.Voucher,
		Standing: api.Good, SinceMS: time.Now().UnixMilli(), Joined: s.Catalog.Clock(),
	}
	known, enrolled := s.Catalog.HostByID(from.ID)
	// A host that is gone and still has shelves must prove them to be good again.
	starting := !enrolled || known.Standing == api.Gone && s.Catalog.ShelfCount(known.Num) == 0
	if err := s.refusal(known, starting); err != nil {
		s.above.OnRefused(known)
		return api.Welcome{}, err
	}
	unchanged := !starting && known.Region == applicant.Region && known.Voucher.Equal(req.Voucher)
	if unchanged && s.recorded(known, from, req) {
		return s.welcomeHost(known), nil
	}

	// Only a host that has waited here is sent on. Otherwise one try could have a handshake with every keeper.
	if waits := s.joins.isRecording(from.ID); waits && !enrolled && s.Catalog.Outrun() {
		return api.Welcome{}, rpc.Errorf(rpc.Unavailable, "many hosts are joining, and other keepers record them sooner than this one")
	} else if waits {
		return api.Welcome{}, s.joins.busy(stillRecording)
	}
	end, err := s.beginJoin(from, req.Addr, known)
	if err != nil {
		return api.Welcome{}, err
	}
	defer end()
	if _, err := req.Voucher.Open(s.Self.Network(), from.ID); err != nil && len(req.Voucher) > 0 {
		return api.Welcome{}, rpc.Errorf(rpc.Denied, "%v", err)
	}
	called, err := s.callBack(from, req, known)
	if err != nil {
		return api.Welcome{}, err
	}
	applicant.Peer, applicant.Machine = called.peer, called.machine
	if unchanged && known.Peer == applicant.Peer && known.Machine == applicant.Machine {
		return s.welcomeHost(known), nil
	} else if s.outOfReach(applicant) {
		applicant.Standing = api.Leaving
	}
	if starting {
		err = s.joins.admitSeatless(s.View(), applicant.Machine)
	} else {
		err = s.joins.admitChange(from.ID, time.Now())
	}
	if err != nil {
		return api.Welcome{}, err
	}
	if err := s.record(applicant, called, starting); err != nil {
		return api.Welcome{}, err
	}
	return s.welcomeHost(applicant), nil
}

// record writes a join to the catalog. If that takes long it goes on in the background, and the host is told to ask
// again. Left waiting, the host would turn to one keeper after another, and each would call it back and write the same.
func (s *Service) record(applicant catalog.Host, called answer, starting bool) error {
	end, err := s.joins.beginRecord(applicant.Peer.ID)
	if err != nil {
		return err
	}
	done := make(chan error, 1)
	s.Tasks.Go(func(ctx context.Context) {
		done <- guard.Do(func() error {
			defer end()
			// Before anything is written, so that a catalog that is behind knows it first.
			recorded := s.generation.CheckMark(ctx, applicant, called.reply) == nil && s.enrol(ctx, applicant, starting) == nil
			if s.noteRecorded(applicant.Peer, recorded); !recorded {
				return s.Unavailable()
			}
			s.Log.Info("host joined", "host", applicant.Peer.ID.Short(), "addr", called.peer.Addr, "alt", called.peer.Alt, "region", applicant.Region)
			return nil
		})
	})
	select {
	case err := <-done:
		return err
	case <-time.After(s.Deadline.JoinWait()):
		return s.joins.busy(stillRecording)
	}
}

func (s *Service) welcomeHost(h catalog.Host) api.Welcome {
	w := s.welcome()
	w.NeedsIPv4, w.NeedsPublicAddr = s.needsIPv4(h), s.needsPublicAddr(h)
	return w
}

// noteRevoked records as gone a revoked host that the catalog lacks, since a lost one may have had its shelves, which
// are still read from. A record that exists is left alone, or whoever stole the key could lead readers away from them.
func (s *Service) noteRevoked(from rpc.Caller, req api.JoinRequest) {
	peer, ok := dialable(from, req)
	if _, enrolled := s.Catalog.HostByID(from.ID); enrolled || !ok || s.View().Session == 0 {
		return
	}
	end, err := s.beginJoin(from, req.Addr, catalog.Host{})
	if err != nil {
		return
	}
	defer end()
	ctx := s.Tasks.Context()
	held, err := node.Ask(ctx, s.Node, s.Deadline.Grace(), api.Inventory, peer, api.InventoryRequest{WithTrash: true})
	if err == nil && len(held) > 0 {
		err = s.enrol(ctx, catalog.Host{Peer: peer, Standing: api.Gone, SinceMS: time.Now().UnixMilli(), Joined: s.Catalog.Clock()}, false)
	}
	if err != nil {
		s.Log.Debug("cannot record a revoked host", "host", from.ID.Short(), "addr", req.Addr, "error", err)
	}
}

// followForReaders calls back a host that is unknown or has changed its address while this keeper cannot write, since reads go on.
// It refuses nobody: this catalog may be old, and the host must go on to ask the other keepers.
func (s *Service) followForReaders(from rpc.Caller, req api.JoinRequest) {
	known, enrolled := s.Catalog.HostByID(from.ID)
	if enrolled && (known.Standing == api.Banned || s.table.readersPeer(known).Addr == req.Addr) || !enrolled && s.stillUnrecorded(from.ID, req.Addr) {
		return
	}
	if end, err := s.beginJoin(from, req.Addr, known); err == nil {
		defer end()
		if called, err := s.callBack(from, req, known); err == nil && !enrolled {
			s.trust.HearSet(called.reply.Set, called.reply.Overruled...)
			s.noteRecorded(called.peer, false)
		}
	}
}

// beginJoin refuses a call back that is over the limits. Otherwise end must be called. A new host has the zero record.
func (s *Service) beginJoin(from rpc.Caller, addr string, known catalog.Host) (end func(), _ error) {
	caller, hasSeats := node.MachineOf(from.IP, addr), known.Peer.ID == from.ID && s.Catalog.ShelfCount(known.Num) > 0
	if err := s.joins.admitCallBack(caller, time.Now()); err != nil {
		return nil, err
	} else if hasSeats {
		caller = from.ID.String()
	}
	return s.joins.beginJoin(caller, hasSeats)
}

// runsElsewhere reports whether another process answers with a host's key at the address that it wants to leave. Two
// that took turns would each be given slots, and be asked for those of the other.
func (s *Service) runsElsewhere(ctx context.Context, known catalog.Host, addr string, boot uint64) bool {
	if known.Peer.Addr == addr || s.View().Host(known.Num).Status.Standing == api.Silent {
		return false
	}
	reply, err := node.Ask(ctx, s.Node, s.Deadline.QuickCallTimeout(), api.Ping, known.Peer, api.PingRequest{})
	return err == nil && reply.Boot != boot
}

// refusal returns the reason why a banned, dismissed or suspended host may not join, or nil.
func (s *Service) refusal(h catalog.Host, starting bool) error {
	switch offence, dismissed := h.Offences.Dismissal(s.Deadline, s.Catalog.Clock()); {
	case h.Standing == api.Banned:
		return rpc.Errorf(rpc.Denied, "this host is banned: it was caught giving wrong bytes %d times", h.Offences[judge.Lie].Count)
	case starting && dismissed:
		return rpc.Errorf(rpc.Denied, "this host was dismissed after one %v too many; "+
			"check its link and disk. It may join again after %v", offence, s.Deadline.Day())
	case starting && h.Offences.Penalty(s.Deadline, s.Catalog.Clock()) == judge.Suspension:
		return rpc.Errorf(rpc.Denied, "this host's shelves were moved because it kept failing its readers; "+
			"check its link and disk. It may join again after %v", s.Deadline.Probation())
	}
	return nil
}

func (s *Service) enrol(ctx context.Context, applicant catalog.Host, starting bool) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	known, enrolled := s.Catalog.HostByID(applicant.Peer.ID)
	if !enrolled {
		if s.becomesInvited(applicant, nil) && !s.Catalog.Generation().WentBack() { // It may be an old guest that was forgotten.
			applicant.Invited = applicant.Joined
		}
		_, err := s.Catalog.AddHost(ctx, applicant)
		return err
	}
	_, err := s.Catalog.UpdateHost(ctx, known.Num, func(h *catalog.Host) error {
		if h.Peer.ID != applicant.Peer.ID {
			return catalog.ErrConflict // its number has just gone to a newcomer
		}
		h.Peer, h.Region, h.Machine = applicant.Peer, applicant.Region, applicant.Machine
		if s.becomesInvited(applicant, h.Voucher) {
			h.Invited = applicant.Joined
		}
		h.Voucher = applicant.Voucher
		if starting && h.Standing == api.Gone {
			h.TakeStanding(applicant.Standing, applicant.SinceMS, h.Share)
			h.Joined, h.Keeper = applicant.Joined, identity.ID{}
		}
		return nil
	})
	return err
}

// becomesInvited reports whether a host that joins is invited to a closed network, and was not by the voucher that it had before.
func (s *Service) becomesInvited(applicant catalog.Host, before identity.Voucher) bool {
	trust, id := s.Self.Trust(), applicant.Peer.ID
	return trust.Set().Closed && trust.Invited(id, applicant.Voucher) && !trust.Invited(id, before)
}
