package wire

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"github.com/ferrowood/holdfast/internal/identity"
)

// gate is a listener with room for so many connections. It makes room for a
// newcomer rather than turn it away, since it may be a keeper: it closes the
// stalest connection of the most crowded address, so a flood displaces itself.
// A connection that has shown a keeper's key is neither counted nor displaced.
type gate struct {
	net.Listener
	room int
	// closeIdle is called when there is no descriptor for a newcomer, who may be
	// asking what is wrong.
	closeIdle func()

	mu      sync.Mutex
	guests  map[*guest]bool             // nil once closed
	crowds  map[netip.Prefix]*list.List // of the guests that count, stalest first
	counted int
	clock   uint64 // ticks with each arrival and call
}

// guest is a connection that a gate let in.
type guest struct {
	*socket
	gate   *gate
	ip     netip.Addr
	caller *Caller // once it has called

	// Guarded by the gate.
	place *list.Element // nil if it does not count
	seen  uint64
}

func newGate(listener net.Listener, room int) *gate {
	return &gate{Listener: listener, room: room, guests: map[*guest]bool{}, crowds: map[netip.Prefix]*list.List{}}
}

func (g *gate) Accept() (net.Conn, error) {
	tcp, err := g.Listener.Accept()
	if err != nil {
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
			g.closeIdle()
		}
		return nil, err
	}
	if c, ok := tcp.(*net.TCPConn); ok {
		_ = c.SetKeepAlivePeriod(probeAfter) // only a saving
	}
	remote, _ := netip.ParseAddrPort(tcp.RemoteAddr().String())
	newcomer := &guest{socket: &socket{Conn: tcp}, gate: g, ip: remote.Addr().Unmap()}

	g.mu.Lock()
	defer g.mu.Unlock()
	if g.guests == nil {
		tcp.Close()
		return nil, net.ErrClosed
	}
	if g.counted >= g.room {
		displaced := g.leastWelcome()
		g.uncount(displaced)
		displaced.Conn.Close()
	}
	g.guests[newcomer] = true
	g.count(newcomer)
	return newcomer, nil
}

// Close closes the listener and every connection, in an order that does not depend on their addresses.
func (g *gate) Close() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, guest := range slices.SortedFunc(maps.Keys(g.guests), func(a, b *guest) int { return cmp.Compare(a.seen, b.seen) }) {
		guest.Conn.Close()
	}
	g.guests = nil
	return g.Listener.Close()
}

func (g *gate) leastWelcome() (worst *guest) {
	size := 0
	for _, crowd := range g.crowds {
		stalest := crowd.Front().Value.(*guest)
		if crowd.Len() > size || crowd.Len() == size && stalest.seen < worst.seen {
			worst, size = stalest, crowd.Len()
		}
	}
	return worst
}

func (g *gate) count(guest *guest) {
	origin := guest.origin()
	if g.crowds[origin] == nil {
		g.crowds[origin] = list.New()
	}
	g.counted++
	g.clock++
	guest.place, guest.seen = g.crowds[origin].PushBack(guest), g.clock
}

func (g *gate) uncount(guest *guest) {
	if guest.place == nil {
		return
	}
	origin := guest.origin()
	g.crowds[origin].Remove(guest.place)
	if g.crowds[origin].Len() == 0 {
		delete(g.crowds, origin)
	}
	g.counted--
	guest.place = nil
}

// called notes that a guest is in use, and by whom.
func (g *gate) called(guest *guest, role identity.Role) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if role == identity.Keeper {
		g.uncount(guest)
	} else if guest.place != nil {
		g.clock++
		guest.seen = g.clock
		g.crowds[guest.origin()].MoveToBack(guest.place)
	}
}

// origin is the guest's address or, since one IPv6 machine has many, its network.
func (c *guest) origin() netip.Prefix {
	origin, _ := c.ip.Prefix(min(c.ip.BitLen(), 64))
	return origin
}

func (c *guest) Close() error {
	c.gate.mu.Lock()
	c.gate.uncount(c)
	delete(c.gate.guests, c)
	c.gate.mu.Unlock()
	return c.Conn.Close()
}

// identify returns who is making a call. The certificate is checked once for a
// connection, and the set and revocations every time.
func (c *guest) identify(trust *identity.Trust, state *tls.ConnectionState) (Caller, error) {
	if c.caller == nil {
		holder, err := trust.Identify(state.PeerCertificates[0].Raw)
		if err != nil {
			return Caller{}, err
		}
		c.caller = &Caller{ID: holder.ID, Role: holder.Role, Grant: holder.Grant, IP: c.ip}
	}
	if err := trust.Check(identity.Holder{ID: c.caller.ID, Role: c.caller.Role, Grant: c.caller.Grant}); err != nil {
		return Caller{}, fmt.Errorf("%v %s: %w", c.caller.Role, c.caller.ID.Short(), err)
	}
	c.gate.called(c, c.caller.Role)
	return *c.caller, nil
}
