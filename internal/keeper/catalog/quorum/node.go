package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Node is a member's own part in the quorum.
type Node struct {
	cfg     Config
	log     *slog.Logger
	index   int
	disk    disk
	process uint64 // see [status]

	fallback      fallback
	warnOfMembers sync.Once
	warnOfVersion sync.Once
	fatal         *fatalErrors

	// Only Run's goroutine uses these.
	peers, clients *port
	image          image // what the disk holds, while we are idle
	damaged        bool  // it holds more, which could not be read
	stalls         stalls

	// Only Run's goroutine changes these.
	mu         sync.Mutex
	status     status
	server     *server     // nil unless we are in a cluster
	invitation *invitation // nil unless we are the founder of its cluster, or a former member
	awaited    string      // see [Node.Waiting]
}

// New returns the node of a keeper that is one of cfg.Members, or was a member.
func New(cfg Config) (*Node, error) {
	if cfg.memberIndex() < 0 && !cfg.WasMember() {
		return nil, fmt.Errorf("keeper %v is not one of the quorum's members", cfg.Self.ID())
	}
	return &Node{
		cfg:     cfg,
		log:     cfg.logger(),
		index:   cfg.memberIndex(),
		disk:    disk{dir: cfg.Dir, intact: cfg.Intact},
		process: newNonce(),

		fallback: newFallback(cfg),
		fatal:    newFatalErrors(),
	}, nil
}

// Run keeps this member in the quorum until ctx ends, or there is a [Node.Failure].
func (n *Node) Run(ctx context.Context) (err error) {
	defer n.fallback.client.Close()
	if n.index < 0 {
		n.runFormer(ctx)
		return nil
	}
	// The ports come first: they keep a second process away from the disk.
	me := n.cfg.Members[n.index]
	if n.peers, err = listen(n.cfg, me.PeerAddr, false); err != nil {
		return err
	}
	defer n.peers.close()
	defer n.serveFallback(ctx)()
	if n.clients, err = listen(n.cfg, me.ClientAddr, true); err != nil {
		return err
	}
	defer n.clients.close()
	if err := n.disk.prepare(n.cfg.Self); err != nil {
		n.fatal.say(fmt.Errorf("prepare etcd's folder: %w", err))
		return nil
	}
	defer n.leaveCluster()

	n.becomeIdle(ctx)
	for standing := new(lastVerdict); ; {
		if err := n.step(ctx, standing); err != nil {
			return err
		} else if !pause.For(ctx, n.cfg.Deadline.Election()/8) || n.Failure() != nil {
			return nil
		}
	}
}

// lastVerdict is the last verdict, and since when it has been the same.
type lastVerdict struct {
	verdict verdict
	since   time.Time
}

// hasStood notes a verdict, and reports whether it has stood for long enough.
func (s *lastVerdict) hasStood(v verdict, cfg Config) bool {
	if v != s.verdict {
		*s = lastVerdict{v, time.Now()}
	}
	delay := [...]time.Duration{now: 0, soon: cfg.Deadline.Election(), patiently: cfg.Deadline.FoundingWait()}[v.haste]
	return v.step != wait && time.Since(s.since) >= delay
}

func (n *Node) step(ctx context.Context, last *lastVerdict) error {
	if n.server != nil {
		n.maintain(ctx)
	}
	if n.Votes() || n.Failure() != nil {
		*last, n.stalls = lastVerdict{}, stalls{}
		return nil
	}
	view := n.poll(ctx)
	var awaited string
	if founder := view.best(); founder >= 0 && founder != n.index { // Only the founder calls former members, and status may ask any keeper.
		awaited = view[founder].Awaits // A founder that waits is soon taken for stalled, and blanked.
	}
	for _, i := range n.stalls.silence(view, n.index, time.Now(), n.cfg.Deadline.FoundingWait()) {
		n.log.Warn("going on without a member that answers and gets nowhere; check its disk, and that it can call the others",
			"keeper", n.cfg.Members[i].Peer.ID.Short())
	}
	v, keepers := view.decide(n.index), n.cfg.peers()
	if v.step == found {
		keepers, view = n.withFormer(ctx, view)
		v, awaited = n.allowForFormer(v, keepers, view)
	}
	if n.noteWait(awaited); last.hasStood(v, n.cfg) && ctx.Err() == nil {
		*last = lastVerdict{}
		if err := n.act(ctx, v, keepers[v.from], view); errors.Is(err, errTwin) {
			return err
		} else if err != nil {
			n.backOff(ctx, err)
		}
	}
	return nil
}

// backOff is for a member that cannot run etcd, its disk being full, say. It
// keeps silent for so long that the others stop waiting for it to be founder.
func (n *Node) backOff(ctx context.Context, err error) {
	n.log.Error("cannot start etcd; will try again", "dir", n.cfg.Dir, "err", err)
	n.leaveCluster()
	if pause.For(ctx, 2*n.cfg.Deadline.FoundingWait()) {
		n.becomeIdle(ctx)
	}
}

func (n *Node) act(ctx context.Context, v verdict, from rpc.Peer, view view) error {
	switch v.step {
	case join, follow:
		return n.copy(ctx, v, view[v.from].Cluster)
	case found:
		return n.found(view)
	case inherit:
		return n.inherit(ctx, from, view[v.from])
	case stop:
		n.log.Warn("no quorum; leaving this cluster to make or join another")
		n.becomeIdle(ctx)
	}
	return nil
}

// maintain does the tasks of a member that is in a cluster.
func (n *Node) maintain(ctx context.Context) {
	if n.server.hasStopped() {
		n.log.Error("etcd stopped by itself; starting over")
		n.becomeIdle(ctx)
		return
	}
	n.server.cutPeers()
}

// becomeIdle draws a new nonce. Invitations to the old one are void, because
// we may have voted since, or our disk may no longer be the one they judged.
func (n *Node) becomeIdle(ctx context.Context) {
	if n.leaveCluster(); n.Failure() != nil {
		return // The disk is still etcd's, and would read as damaged.
	}
	var err error
	if n.image, err = n.readDisk(ctx); ctx.Err() != nil {
		return
	} else if mayBeSound(err) {
		n.fatal.say(err) // To go on would found a cluster without what could not be read.
		return
	} else if err != nil {
		n.log.Error("etcd's data is damaged; going on with what could be read", "err", err)
	}
	n.damaged = err != nil
	s := status{Phase: idle, Nonce: newNonce(), Log: n.image.end(), Term: n.image.Term}
	var offer *invitation
	if n.index < 0 {
		offer = &invitation{guests: []uint64{s.Nonce}, image: n.image}
	}
	n.publish(s, nil, offer)
}

// readDisk believes in damage only once it has lasted, since a read error may pass, and does not always show as one.
// A lone member has the only copy, and tries for longer. Any other must be heard before the rest go on without it.
func (n *Node) readDisk(ctx context.Context) (image, error) {
	patience := n.cfg.Deadline.FoundingWait() / 4
	if len(n.cfg.Members) == 1 {
		patience = 2 * n.cfg.Deadline.FoundingWait()
	}
	img, err := n.disk.read()
	if err != nil {
		n.log.Warn("cannot read etcd's data", "err", err)
	}
	for end := time.Now().Add(patience); err != nil && !mayBeSound(err) && time.Now().Before(end) && pause.For(ctx, n.cfg.Deadline.Election()/2); {
		img, err = n.disk.read()
	}
	return img, err
}

func (n *Node) leaveCluster() {
	server := n.server
	n.publish(status{}, nil, nil)
	if server != nil {
		server.stop(n.fatal.said.Done())
	}
}

// enterCluster starts etcd on the staged disk.
func (n *Node) enterCluster(cluster uint64, inv *invitation) error {
	server, err := n.start()
	if err != nil {
		return err
	}
	if inv != nil {
		inv = inv.openFor(n.cfg.Deadline.FoundingWait())
	}
	n.publish(status{Phase: leaderless, Cluster: cluster, Change: n.cfg.lastChange()}, server, inv)
	if len(n.cfg.Members) > 1 && n.cfg.Deadline.Election() > leastPingWait {
		go n.watchLeader(server) // until the server stops
	}
	return nil
}

func (n *Node) start() (*server, error) {
	// A read error that has lasted may yet pass, and a lone member has the only copy.
	if err := n.disk.swap(n.damaged && len(n.cfg.Members) == 1); err != nil {
		return nil, err
	}
	server, err := startServer(n.cfg, n.disk, n.peers, n.clients, n.fatal)
	if errors.Is(err, errPanicked) {
		// This disk would win the next founding too, and fail again.
		err = errors.Join(err, n.disk.setAside())
	}
	return server, err
}

func (n *Node) publish(s status, server *server, inv *invitation) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.status, n.server, n.invitation = s, server, inv
}

// Votes reports whether this member is part of a quorum now. Its keeper can have a session without that, through the other members.
func (n *Node) Votes() bool { return n.report().Phase == led }

// report returns our status as it is this instant.
func (n *Node) report() status {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.status
	s.MembersHash, s.Process, s.Invited, s.Awaits = n.cfg.membersHash(), n.process, n.invitation.nonces(), n.awaited
	if n.server == nil {
		return s
	}
	if s.MissedLeader = n.server.missedLeader.Load(); n.server.isLed() {
		s.Phase = led
	}
	return s
}
