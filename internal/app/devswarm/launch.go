package devswarm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/app/fleet"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	pollEvery   = 50 * time.Millisecond
	pollTimeout = 10 * time.Second
	// tellEvery is how often a slow start says what it is waiting for.
	tellEvery = 5 * time.Second
)

func (s *swarm) nodes() []*Node { return slices.Concat(s.keepers, s.hosts, []*Node{s.gateway}) }

// launch starts every node, and returns once the swarm is ready.
func (s *swarm) launch(ctx context.Context, nodes *fleet.Fleet) error {
	s.log.Info("starting", "hosts", s.Hosts, "keepers", s.Keepers, "dir", s.dir)
	// The keepers go last, or on a slow machine they would see the hosts of a
	// resumed swarm as silent.
	for _, n := range slices.Backward(s.nodes()) {
		if err := errors.Join(ctx.Err(), n.start(nodes)); err != nil {
			return err
		}
	}
	w := &watch{swarm: s, up: map[*Node]bool{}}
	w.client = rpc.NewClient(identity.NewAnyone(s.network.Invitation().Network), rpc.ClientOptions{Source: s.gateway.Addr.Addr()})
	defer w.client.Close()
	if err := w.await(ctx); err != nil {
		return err
	}
	if err := admin.WriteSeeds(ctx, networkDir(s.dir), w.answeringHosts()); err != nil || !w.mayFound() {
		return err
	}
	if err := s.network.ConfirmNew(); err != nil { // No other copy of this folder runs these hosts.
		return err
	} else if _, err := s.network.EndWait(ctx, false); !errors.Is(err, api.ErrWouldLoseCatalog) {
		return err
	}
	return nil // An earlier run left files on hosts that this one lacks, so the choice is the admin's.
}

// mayFound reports whether the swarm's catalog has yet to be founded, and can be now.
// With fewer than k hosts the keepers would keep that waiting for a long while.
func (s *swarm) mayFound() bool { return s.network.IsNew() && s.Hosts >= s.Settings.K }

func (n *Node) start(nodes *fleet.Fleet) (err error) {
	if err := config.MakeDir(n.Dir); err != nil {
		return err
	}
	var env []string
	if n.Role == roleHost {
		env = append(env, fleet.FewThreads)
	}
	if n.process, err = nodes.Start(n.Dir, n.Argv, env...); err != nil {
		return err
	}
	n.PID = n.process.PID()
	return nil
}

// watch follows a swarm that is starting.
type watch struct {
	*swarm
	client *rpc.Client
	up     map[*Node]bool // have been seen to answer
}

func (w *watch) await(ctx context.Context) error {
	for told := time.Now(); ; {
		if err := w.hopeless(); err != nil {
			return err
		}
		reason := w.unready(ctx)
		if reason == nil {
			return nil
		}
		if time.Since(told) > tellEvery {
			w.log.Info("waiting", "why", reason)
			told = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollEvery):
		}
	}
}

func (w *watch) answeringHosts() (hosts []rpc.Peer) {
	for _, n := range w.hosts {
		if w.up[n] {
			hosts = append(hosts, n.peer())
		}
	}
	return hosts
}

// hopeless returns an error if so many nodes have died that the swarm cannot
// become ready. A host or two, whose disks a drill has ruined, need not stop it.
func (w *watch) hopeless() error {
	spare := w.Hosts - w.Settings.N
	for _, n := range w.nodes() {
		if err := n.process.Err(); err != nil {
			if spare--; spare < 0 || n.Role != roleHost {
				return err
			}
		}
	}
	return nil
}

// unready returns the first thing that the swarm still lacks, or nil.
func (w *watch) unready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, n := range w.nodes() {
		if n.process.Err() != nil || w.up[n] {
			continue
		}
		if err := w.greet(ctx, n); err != nil {
			return err
		}
		w.up[n] = true
	}
	for _, keeper := range w.keepers {
		report, err := api.Status.Do(ctx, w.client, keeper.peer(), rpc.None{})
		if err == nil {
			err = w.shortfall(report)
		}
		if err != nil {
			return fmt.Errorf("keeper %v: %w", keeper.peer(), err)
		}
	}
	return nil
}

// greet sees whether a node answers, and learns the ID that a host has given itself.
func (w *watch) greet(ctx context.Context, n *Node) error {
	if n.Role != roleHost {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Addr.String())
		if err != nil {
			return err
		}
		return conn.Close()
	}
	key, err := config.LoadKey(n.Dir)
	if err != nil {
		return err
	}
	n.ID = key.ID()
	_, err = api.Echo.Do(ctx, w.client, n.peer(), rpc.None{})
	return err
}

// shortfall returns what a keeper's report lacks, or nil.
func (w *watch) shortfall(report api.SwarmReport) error {
	present := map[identity.ID]bool{}
	for _, h := range report.Hosts {
		present[h.ID] = h.Standing != api.Silent && h.Standing != api.Gone
	}
	absent := slices.DeleteFunc(slices.Clone(w.hosts), func(n *Node) bool { return present[n.ID] || n.process.Err() != nil })
	switch {
	case report.Keepers < w.Keepers:
		return fmt.Errorf("%d of %d keepers are working", report.Keepers, w.Keepers)
	case len(absent) > 0:
		return fmt.Errorf("%d hosts have not joined, such as %s", len(absent), absent[0].Dir)
	case !report.Complete && w.founded && w.mayFound():
		return errors.New("it is still hearing its hosts")
	case !report.Storing && !report.Full && w.Hosts >= w.Settings.N:
		return fmt.Errorf("it takes no stores yet %q", report.Warnings)
	}
	return nil
}

func (n *Node) peer() rpc.Peer { return rpc.Peer{ID: n.ID, Addr: n.Addr.String()} }
