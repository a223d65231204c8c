package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// offerToAny asks keepers in turn, until one can act.
func (s *store) offerToAny(ctx context.Context) (keeper rpc.Peer, reply api.OfferReply, err error) {
	if _, err := s.core.Welcome(ctx); err != nil { // It also renews the list of keepers.
		return keeper, reply, err
	}
	req := api.OfferRequest{SkipProof: !s.challengeFailed, Alone: s.copiesLeft >= aloneAfter, Patient: s.isPatient()}
	req.Avoid, req.Insist = s.bad.forOffer(s.core.Pinger.SilentHosts(), func(host identity.ID) bool { return s.core.Pinger.SilentFor(host, s.timing.SlowHost) })
	req.Following, req.Advance = s.options.Following()+s.options.Spare, s.advance()
	req.TriedEarlierCode, req.NoGuests = s.triedEarlierCode, s.avoidsGuests()
	req.Files = entriesOf(s.files)
	req.Relay = s.uploader.relays.Wants(req.Files)
	err = rpc.Errorf(rpc.Unavailable, "no keeper is known; check the config")
	for _, keeper = range s.keepersInOrder() {
		if keeper, reply, err = s.offerTo(ctx, keeper, req); err == nil {
			err = s.noteRecodings(keeper, reply)
		}
		if errs.CodeOf(err) != rpc.Unavailable {
			s.heard = true
			s.uploader.noteAnswer(reply, err)
			return keeper, reply, err
		}
	}
	return keeper, reply, fmt.Errorf("%w: %w", api.ErrNoKeeper, err)
}

func (u *Uploader) noteAnswer(reply api.OfferReply, err error) {
	now := time.Now().UnixNano()
	u.offered.Store(now)
	if reply.Queued || errors.Is(err, api.ErrOverloaded) {
		u.limiter.queued.Store(now)
	}
}

// offerTo follows a keeper's referral, since the keeper knows better which of
// its kind are working. If that leads nowhere, the keeper must take the file.
func (s *store) offerTo(ctx context.Context, keeper rpc.Peer, req api.OfferRequest) (rpc.Peer, api.OfferReply, error) {
	open := req
	open.Refer = true
	reply, err := s.callOffer(ctx, keeper, open)
	if err != nil || reply.Keeper == nil {
		return keeper, reply, err
	}
	// A keeper that lacks witnesses is not passed over later: once they are back, those who avoid it would each make a copy.
	// For now the first keeper is asked again, as it may reach them.
	other, unavailable := *reply.Keeper, false
	if !slices.Contains(s.doubted, other.ID) && s.core.Keepers.Follow(other, func() bool {
		reply, err = s.callOffer(ctx, other, req)
		unavailable = errs.CodeOf(err) == rpc.Unavailable
		return !unavailable || errors.Is(err, api.ErrNoWitnesses)
	}) && !unavailable {
		return other, reply, err
	}
	reply, err = s.callOffer(ctx, keeper, req)
	return keeper, reply, err
}

// callOffer makes one offer. A keeper that does not answer may have reserved a batch's files before it died.
func (s *store) callOffer(ctx context.Context, keeper rpc.Peer, req api.OfferRequest) (api.OfferReply, error) {
	req.BatchFailed = s.batchFailed
	reply, err := callKeeper(ctx, s, keeper, api.Offer, req)
	s.batchFailed = s.batchFailed || len(s.files) > 1 && errs.CodeOf(err) == rpc.Unavailable
	return reply, err
}
