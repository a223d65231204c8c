package admin

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// vouchersAtOnce is how many hosts are given their vouchers at a time.
	vouchersAtOnce = 128
	// voucherTimeout is how long one host has to save its voucher.
	voucherTimeout = 10 * time.Second
	// recordTimeout is how long the keepers then have to record one more of those hosts as invited.
	recordTimeout = 30 * time.Second
)

// InviteRequest says which of the swarm's guests to invite.
type InviteRequest struct {
	Name  string        `cbor:"1,keyasint"` // of the invitation that is to vouch for them, which is made if need be
	Only  []identity.ID `cbor:"2,keyasint"` // if empty, all guests
	Close bool          `cbor:"3,keyasint"` // the network, once they are invited
}

// invitePlan is what the admin was last shown.
type invitePlan struct {
	Request InviteRequest `cbor:"1,keyasint"`
	Guests  []identity.ID `cbor:"2,keyasint"`
	// Invitation ends the plan when it is revoked. Otherwise an old plan could invite the same hosts again, unseen.
	Invitation identity.InvitationID `cbor:"3,keyasint"`
}

func (n *Network) invitePlanFile() string { return filepath.Join(n.dir, "invite-plan") }

// PlanInviting returns the guests that a request would invite, and the census afterwards. It saves
// the list for [Network.InviteHosts], and invites nobody.
func (n *Network) PlanInviting(ctx context.Context, req InviteRequest) (guests []api.HostReport, _ Census, _ error) {
	secret, err := n.secretOf(req.Name)
	if err != nil {
		return nil, Census{}, usagef("%v", err)
	}
	hosts, err := n.Hosts(ctx)
	if err != nil {
		return nil, Census{}, err
	}
	plan := invitePlan{Request: req, Invitation: secret.ID()}
	for i, h := range hosts {
		if h.InvitationID == 0 && inSwarm(h) && (len(req.Only) == 0 || slices.Contains(req.Only, h.ID)) {
			guests, plan.Guests, hosts[i].InvitationID = append(guests, h), append(plan.Guests, h.ID), secret.ID()
		}
	}
	for _, id := range req.Only {
		if !slices.Contains(plan.Guests, id) {
			return nil, Census{}, usagef("host %v is not one of the swarm's guests: see `holdfast status --json`", id)
		}
	}
	return guests, censusOf(n.setAfter(req), hosts), config.WriteFile(n.invitePlanFile(), codec.MustMarshal(plan))
}

func (n *Network) setAfter(req InviteRequest) identity.Set {
	set := n.currentSet()
	set.Closed = set.Closed || req.Close
	return set
}

// InviteHosts gives a voucher to exactly the guests that [Network.PlanInviting] last returned, so that nobody
// can add to what the admin has seen. It returns those guests, and the error of each that is not invited yet.
// It may be run again for them.
//
// If the request says so it then closes the network, and the caller announces that. Hosts that were not
// reached do not prevent it, unless stores would stop without them.
func (n *Network) InviteHosts(ctx context.Context, req InviteRequest) (guests []identity.ID, failed map[identity.ID]error, _ error) {
	guests, err := n.plannedGuests(req)
	if err != nil {
		return nil, nil, err
	}
	hosts, err := n.Hosts(ctx)
	if err == nil && !n.hasInvitation(req.Name) {
		_, err = n.AddInvitation(req.Name, hosts...)
	}
	if err != nil {
		return nil, nil, err
	}
	secret, err := n.secretOf(req.Name)
	if err != nil {
		return nil, nil, err
	}
	failed = n.giveVouchers(ctx, secret, stillGuests(guests, hosts))
	hosts = n.awaitInvited(ctx, guests, hosts, failed)
	if !req.Close || n.Closed() {
		return guests, failed, nil
	}
	if stops := n.preview(ctx, n.setAfter(req), hosts).Stops; len(stops) > 0 {
		return guests, failed, rpc.Errorf(rpc.Failed, "the network stays open until more hosts are invited. %s", strings.Join(stops, " "))
	}
	return guests, failed, n.SetClosed(true)
}

func (n *Network) plannedGuests(req InviteRequest) ([]identity.ID, error) {
	saved, err := os.ReadFile(n.invitePlanFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var plan invitePlan
	err = codec.Unmarshal(saved, &plan)
	shown := plan.Request
	sameRequest := shown.Name == req.Name && shown.Close == req.Close && slices.Equal(shown.Only, req.Only)
	if err != nil || !n.currentSet().Honours(plan.Invitation) || !sameRequest {
		return nil, usagef("--yes invites the hosts that were last shown: first run the same command without it")
	}
	return plan.Guests, nil
}

// stillGuests returns those of some hosts that the keepers do not list as invited. One that they do not list at all has no address.
func stillGuests(ids []identity.ID, hosts []api.HostReport) (guests []rpc.Peer) {
	listed := map[identity.ID]api.HostReport{}
	for _, h := range hosts {
		listed[h.ID] = h
	}
	for _, id := range ids {
		if listed[id].InvitationID == 0 {
			guests = append(guests, rpc.Peer{ID: id, Addr: listed[id].Addr})
		}
	}
	return guests
}

// giveVouchers calls each guest directly, so that success means that the voucher is on that host's disk.
func (n *Network) giveVouchers(ctx context.Context, secret identity.InvitationSecret, guests []rpc.Peer) (failed map[identity.ID]error) {
	client := rpc.NewClient(n.self, rpc.ClientOptions{MaxIdle: vouchersAtOnce})
	defer client.Close()
	errs := make([]error, len(guests))
	var calls errgroup.Group
	calls.SetLimit(vouchersAtOnce)
	for i, guest := range guests {
		calls.Go(func() error { errs[i] = n.giveVoucher(ctx, client, secret, guest); return nil })
	}
	calls.Wait()
	failed = map[identity.ID]error{}
	for i, err := range errs {
		if err != nil {
			failed[guests[i].ID] = err
		}
	}
	return failed
}

func (n *Network) giveVoucher(ctx context.Context, client *rpc.Client, secret identity.InvitationSecret, guest rpc.Peer) error {
	if guest.Addr == "" {
		return errors.New("the keepers no longer list it")
	}
	voucher, err := secret.Vouch(n.self.Network(), guest.ID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, voucherTimeout)
	defer cancel()
	_, err = api.GiveVoucher.Do(ctx, client, guest, voucher)
	return err
}

// awaitInvited waits, for as long as there is progress, until the keepers list as invited each guest that has
// not failed. It adds the others to failed, and returns the keepers' last list.
func (n *Network) awaitInvited(ctx context.Context, guests []identity.ID, hosts []api.HostReport, failed map[identity.ID]error) []api.HostReport {
	awaited := func() []rpc.Peer {
		return slices.DeleteFunc(stillGuests(guests, hosts), func(guest rpc.Peer) bool { return failed[guest.ID] != nil })
	}
	for left, progress := len(awaited()), time.Now(); left > 0 && time.Since(progress) < recordTimeout && pause.For(ctx, retryInterval); {
		if fresh, err := n.Hosts(ctx); err == nil {
			hosts = fresh
		}
		if now := len(awaited()); now < left {
			left, progress = now, time.Now()
		}
	}
	for _, guest := range awaited() {
		failed[guest.ID] = errors.New("it has saved its voucher, but has not shown it to the keepers yet")
	}
	return hosts
}
