package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// rosterFile holds the host's signed pages in CBOR, the latest first. The host can start without it.
const rosterFile = "roster"

// savedRoster is the host's part of the list of all hosts, which it shows to readers who reach no keeper.
//
// A page from another keeper than the last does not replace that one's until a day has passed. So a stolen key
// cannot at once erase what the honest keepers left, and readers are not sent for ever to hosts that have long gone.
type savedRoster struct {
	fs     disk.FS
	saving pause.Mutex
	pages  atomic.Pointer[[]rosterPage] // the latest first
}

type rosterPage struct {
	signed identity.Signed[api.RosterPage]
	digest api.PageDigest
	signer identity.ID
	since  time.Time // when a page by that signer became the latest, or else when the host started
}

func openRosterPage(signed identity.Signed[api.RosterPage], trust *identity.Trust) (rosterPage, error) {
	page, _, err := signed.OpenPast(trust)
	if err != nil {
		return rosterPage{}, err
	}
	signer, err := trust.Identify(signed.Cert)
	return rosterPage{signed, page.Digest(), signer.ID, time.Now()}, err
}

// loadRoster passes over whatever is missing or damaged, since a keeper will send the page again.
func loadRoster(fsys disk.FS, trust *identity.Trust) *savedRoster {
	var saved []identity.Signed[api.RosterPage]
	if data, err := disk.ReadFile(fsys, rosterFile, (api.MaxPagesKept+1)*rpc.SmallMessage); err == nil {
		_ = codec.Unmarshal(data, &saved) // Each signature is checked below.
	}
	var pages []rosterPage
	for _, signed := range saved {
		if page, err := openRosterPage(signed, trust); err == nil {
			pages = append(pages, page)
		}
	}
	r := &savedRoster{fs: fsys}
	r.pages.Store(&pages)
	return r
}

// add makes a page the latest. It is served even if it cannot be saved.
func (r *savedRoster) add(page rosterPage, day time.Duration) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	older := *r.pages.Load()
	if len(older) > 0 && older[0].signer == page.signer {
		if page.since, older = older[0].since, older[1:]; time.Since(page.since) > day {
			older = nil
		}
	}
	pages := append([]rosterPage{page}, older[:min(len(older), api.MaxPagesKept-1)]...)
	r.pages.Store(&pages)
	var signed []identity.Signed[api.RosterPage]
	for _, p := range pages {
		signed = append(signed, p.signed)
	}
	return disk.WriteFile(r.fs, rosterFile, codec.MustMarshal(signed))
}

// latest returns the digest to tell a keeper: none if the page's signer is no longer one, so that it is signed again.
func (r *savedRoster) latest(trust *identity.Trust) api.PageDigest {
	if pages := *r.pages.Load(); len(pages) > 0 && !pages[0].signed.Void(trust) {
		return pages[0].digest
	}
	return 0
}

func (r *savedRoster) digests() (digests []api.PageDigest) {
	for _, page := range *r.pages.Load() {
		digests = append(digests, page.digest)
	}
	return digests
}

func (h *Host) saveRoster(_ context.Context, from rpc.Caller, signed identity.Signed[api.RosterPage]) (rpc.None, error) {
	page, err := openRosterPage(signed, h.cfg.Self.Trust())
	if err != nil {
		return rpc.None{}, rpc.Errorf(rpc.Denied, "%v", err)
	} else if page.signer != from.ID { // or one key could push out both pages, with a copy of another's old one
		return rpc.None{}, rpc.Errorf(rpc.Denied, "a keeper may give only pages that it has signed")
	}
	if err := h.roster.add(page, h.deadline().Day()); err != nil {
		h.log.Warn("cannot save the host's page of the roster", "error", err)
	}
	return rpc.None{}, nil
}

func (h *Host) showRoster(_ context.Context, _ rpc.Caller, req api.RosterRequest) (api.RosterReply, error) {
	if req.Revoked {
		return api.RosterReply{Revoked: h.cfg.Self.Trust().Revocations()}, nil
	}
	for _, page := range *h.roster.pages.Load() {
		if page.digest != req.Page {
			continue
		}
		reply := api.RosterReply{Page: page.signed}
		if trust := h.cfg.Self.Trust(); req.SetNumber < trust.Set().Number {
			reply.Set = trust.SignedSet()
		}
		return reply, nil
	}
	return api.RosterReply{}, rpc.Errorf(rpc.NotFound, "this host has no such page of the roster")
}
