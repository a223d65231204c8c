package promises

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// quota has room for one file of its size, and no second.
const quota = 64 << 10

// guests are more operators of the network.
type guests struct {
	admin                 *identity.Self
	thief, frugal, ousted *identity.Self
}

func newGuests(admin *identity.Self) guests {
	issue := func(name string, quota int64) *identity.Self {
		return admin.Issue(identity.Operator, identity.Grant{Name: name, Quota: quota})
	}
	return guests{admin, issue("thief", 0), issue("frugal", quota+quota/2), issue("ousted", 0)}
}

func (g guests) all() []*identity.Self { return []*identity.Self{g.thief, g.frugal, g.ousted} }

// probe records an attempt at something that must be refused.
func (s *strike) probe(what string, try func(context.Context) error) {
	s.recordProbe(record.Probe{What: what}, try)
}

// probeCatalog is for a refusal that rests on what a keeper should have written down since some time.
func (s *strike) probeCatalog(what string, since record.Time, try func(context.Context) error) {
	s.recordProbe(record.Probe{What: what, FromCatalog: true, Span: record.Span{From: since}}, try)
}

func (s *strike) recordProbe(p record.Probe, try func(context.Context) error) {
	ctx, cancel := s.clients.WithTimeout(s.ctx)
	defer cancel()
	began := cmp.Or(p.From, record.Now())
	err := try(ctx)
	p.Span, p.Outcome = record.Since(began), operator.Outcome(ctx, err)
	s.Record.Write(record.Record{Probes: []record.Probe{p}})
}

func intrude(s *strike) error {
	return s.misdeed(func() error {
		return errors.Join(s.giveOrders(), s.callEtcd(), s.storeWithoutKey(), s.storeOverQuota(), s.storeRevoked())
	})
}

// impostors returns keys that are not this network's keepers'.
func (s *strike) impostors() map[string]*identity.Self {
	return map[string]*identity.Self{
		"a stranger":               identity.NewAnyone(s.operator.Network),
		"an operator":              s.operator.Self,
		"another network's keeper": identity.NewNetwork().Issue(identity.Keeper, identity.Grant{}),
	}
}

func (s *strike) giveOrders() error {
	for _, host := range s.free.idle() {
		shelves := s.shelves(host)
		if len(shelves) == 0 {
			continue
		}
		spot := shelves[0][0]
		for who, self := range s.impostors() {
			c := s.rogue(self)
			for _, order := range c.Orders(host.peer(), group.ShelfID{Group: spot.GroupID, Index: spot.Index}, spot.Entry.Code) {
				s.probe(fmt.Sprintf("%s telling a host to %s", who, order.Name), order.Give)
			}
			encoded := s.pack(s.newFile())
			ticket := identity.Sign(self, api.Ticket{Group: spot.GroupID, Places: group.List{{Offset: 1 << 30, Entry: encoded.Entry}}, Operator: self.ID()})
			s.probe(who+" signing its own ticket", func(ctx context.Context) error { return c.Put(ctx, ticket, host.peer(), encoded, spot.Index) })
			c.Close()
		}
		return nil
	}
	return errNoTarget
}

// callEtcd asks each of etcd's ports for something that it would give a keeper.
func (s *strike) callEtcd() error {
	real, ok := s.keepers[0].machine.(*process)
	if !ok {
		return nil // A simulated etcd has no ports.
	}
	keeper, err := config.LoadKeeper(real.Dir)
	if err != nil {
		return err
	}
	member := keeper.Members[s.rng.IntN(len(keeper.Members))]
	for who, self := range s.impostors() {
		tlsConfig := &tls.Config{Certificates: []tls.Certificate{self.TLSCertificate()}, InsecureSkipVerify: true}
		c := &http.Client{Timeout: s.grace() / 5, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true, ForceAttemptHTTP2: true}}
		for _, url := range []string{"https://" + member.ClientAddr, "http://" + member.ClientAddr, "https://" + member.PeerAddr, "http://" + member.PeerAddr} {
			s.probe(who+" calling etcd at "+url, func(context.Context) error {
				resp, err := c.Get(url + "/version")
				if err != nil {
					return err
				}
				resp.Body.Close()
				if strings.HasPrefix(url, "http:") && resp.StatusCode == http.StatusBadRequest {
					return errors.New("it speaks only TLS")
				}
				return nil
			})
		}
	}
	return nil
}

// as returns a client with another key, or with none.
func (s *strike) as(self *identity.Self) (operator.Endpoint, error) {
	return s.open(config.Client{Self: self, Invitation: s.operator.Invitation})
}

func (s *strike) open(c config.Client) (operator.Endpoint, error) {
	path := filepath.Join(filepath.Dir(s.swarm.config()), fmt.Sprint("guest-", s.rng.Uint64()))
	defer os.Remove(path)
	if err := c.Save(path); err != nil {
		return nil, err
	}
	return operator.OpenClient(path, client.WithDialer(s.swarm.dial()))
}

// wantDenied tries a store as an ordinary client would, and then asks the
// keepers for a ticket directly, in case it was only the client that said no.
func (s *strike) wantDenied(why record.Probe, endpoint operator.Endpoint, self *identity.Self) {
	store, ticket := why, why
	store.What, store.Store = "a store "+why.What, true
	ticket.What = "asking for a ticket " + why.What
	file := load.NewFile(s.rng.Uint64(), quota)
	s.recordProbe(store, func(ctx context.Context) error {
		_, err := endpoint.Put(ctx, file)
		return err
	})
	c := s.rogue(self)
	defer c.Close()
	s.recordProbe(ticket, func(ctx context.Context) error {
		_, err := c.Offer(ctx, s.pack(load.NewFile(s.rng.Uint64(), quota)))
		return err
	})
}

func (s *strike) storeWithoutKey() error {
	endpoint, err := s.as(nil)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	s.wantDenied(record.Probe{What: "without a key"}, endpoint, identity.NewAnyone(s.operator.Network))
	return nil
}

func (s *strike) storeOverQuota() error {
	endpoint, err := s.as(s.guests.frugal)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	if s.clients.Store(s.ctx, endpoint, record.Guest, load.NewFile(s.rng.Uint64(), quota)) {
		s.wantDenied(record.Probe{What: "over quota"}, endpoint, s.guests.frugal)
	}
	return nil
}

// storeRevoked gives the news a grace to reach every keeper.
func (s *strike) storeRevoked() error {
	endpoint, err := s.as(s.guests.ousted)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	admin := rpc.NewClient(s.guests.admin, rpc.ClientOptions{Dial: s.swarm.dial()})
	defer admin.Close()
	ctx, cancel := s.clients.WithTimeout(s.ctx)
	defer cancel()
	list := identity.Sign(s.guests.admin, identity.Revocations{Keys: []identity.ID{s.guests.ousted.ID()}})
	if _, err := api.Ask(ctx, api.NewKeepers(admin, s.operator.Keepers), api.Revoke, list); err == nil {
		confirmed := record.Now()
		s.sleep(s.grace())
		s.wantDenied(record.Probe{What: "with a revoked key", Revoked: confirmed}, endpoint, s.guests.ousted)
	}
	return nil
}
