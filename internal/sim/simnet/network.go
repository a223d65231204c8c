// Package simnet is the simulator's network: streams in memory, with delays, rates
// and cuts, that wait on the clock of package synctest.
package simnet

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// maxDelay is the most that a packet takes between a machine and the middle of the network.
	maxDelay = 20 * time.Millisecond
	// maxResend is the longest that TCP waits to send a lost packet again.
	maxResend = 2 * time.Minute
)

// Network carries TCP-like streams between machines. Each has a delay and an
// upload rate. Packets that a cut drops are sent again once it is healed.
type Network struct {
	mu        sync.Mutex
	rng       *rand.Rand
	machines  map[netip.Addr]*machine
	listeners map[netip.AddrPort]*listener
	cuts      []*cut
	stalled   []*conn // with packets that a cut has dropped
	checksum  uint32
	stamp     [8]byte // here, so that no packet allocates one
	counted   int64   // bytes between the machines that are counted
}

type machine struct {
	ip       netip.Addr
	delay    time.Duration
	rate     int64     // bytes a second
	busy     time.Time // until its last packet has left
	lastPort uint16    // of a connection

	downRate int64     // zero for no limit
	downBusy time.Time // until its last packet has come in
	counted  bool

	chosenPorts uint16 // for listeners
}

type cut struct{ from, to []netip.Addr } // an empty list is every machine

// New returns a network with no machines.
func New(rng *rand.Rand) *Network {
	return &Network{rng: rng, machines: map[netip.Addr]*machine{}, listeners: map[netip.AddrPort]*listener{}}
}

// Checksum sums up every byte that has been sent, and when.
func (n *Network) Checksum() uint32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.checksum
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (n *Network) trace(p packet) {
	binary.BigEndian.PutUint64(n.stamp[:], uint64(p.at.UnixNano()))
	n.checksum = crc32.Update(n.checksum, castagnoli, n.stamp[:])
	n.checksum = crc32.Update(n.checksum, castagnoli, p.data)
}

// Cut drops the packets from some machines to others, until heal is called. A
// nil list stands for every machine. TCP needs both ways, so no stream gets through.
func (n *Network) Cut(from, to []netip.Addr) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c, began := &cut{from, to}, time.Now()
	n.cuts = append(n.cuts, c)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		n.stalled = slices.DeleteFunc(n.stalled, func(c *conn) bool { return c.resend(min(time.Since(began), maxResend)) })
	}
}

// Connected reports whether two machines can exchange packets.
func (n *Network) Connected(a, b netip.Addr) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.connected(a, b)
}

func (n *Network) connected(a, b netip.Addr) bool {
	among := func(ips []netip.Addr, ip netip.Addr) bool { return ips == nil || slices.Contains(ips, ip) }
	return a == b || !slices.ContainsFunc(n.cuts, func(c *cut) bool {
		return among(c.from, a) && among(c.to, b) || among(c.from, b) && among(c.to, a)
	})
}

// Sockets is one process's use of the network.
type Sockets struct {
	network *Network
	machine *machine

	// Guarded by the network.
	closed    bool
	conns     []*conn
	listeners []*listener
}

// Open returns sockets for a new process on the machine at ip, whose upload
// carries rate bytes a second.
func (n *Network) Open(ip netip.Addr, rate int64) *Sockets {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.machines[ip] == nil {
		n.machines[ip] = &machine{ip: ip, delay: time.Millisecond + time.Duration(n.rng.Int64N(int64(maxDelay-time.Millisecond)))}
	}
	n.machines[ip].rate = rate
	return &Sockets{network: n, machine: n.machines[ip]}
}

// SetDelay sets how long a packet takes between a machine that has sockets and the
// middle of the network, in place of the delay that was drawn.
func (n *Network) SetDelay(ip netip.Addr, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.machines[ip].delay = delay
}

// AddDelay lengthens a machine's delay, until undo is called.
func (n *Network) AddDelay(ip netip.Addr, more time.Duration) (undo func()) {
	add := func(more time.Duration) {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.machines[ip].delay += more
	}
	add(more)
	return func() { add(-more) }
}

// Cap limits a machine that has sockets to rate bytes a second, both ways. Packets
// queue without bound, and none is dropped.
func (n *Network) Cap(ip netip.Addr, rate int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.machines[ip].rate, n.machines[ip].downRate = rate, rate
}

// Count adds machines that have sockets to those whose bytes to each other are
// counted, and returns the count so far.
func (n *Network) Count(ips ...netip.Addr) int64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, ip := range ips {
		n.machines[ip].counted = true
	}
	return n.counted
}

// IP returns the address of the process's machine.
func (s *Sockets) IP() netip.Addr { return s.machine.ip }

// Delay returns how long a packet takes to the middle of the network.
func (s *Sockets) Delay() time.Duration {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	return s.machine.delay
}

// Close does what the kernel does for a process that has died.
func (s *Sockets) Close() {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	for _, l := range s.listeners {
		l.close()
	}
	for _, c := range s.conns {
		c.close()
	}
	s.closed, s.conns, s.listeners = true, nil, nil
}

// Closed reports whether the process has died.
func (s *Sockets) Closed() bool {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	return s.closed
}

// Dial connects to a listener. Like TCP, it tries again ever more slowly.
func (s *Sockets) Dial(ctx context.Context, _, addr string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	for wait := time.Second; err == nil; wait = min(2*wait, maxResend) {
		if trip, ok := s.roundTrip(to.Addr()); ok && pause.For(ctx, trip) {
			return s.connect(to)
		}
		pause.For(ctx, wait)
		err = ctx.Err()
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
}

func (s *Sockets) roundTrip(to netip.Addr) (time.Duration, bool) {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	other := s.network.machines[to]
	if other == nil || !s.network.connected(s.machine.ip, to) {
		return 0, false
	}
	return 2 * s.machine.delayTo(other), true
}

func (m *machine) delayTo(other *machine) time.Duration {
	if m == other {
		return 10 * time.Microsecond
	}
	return m.delay + other.delay
}

func (s *Sockets) connect(to netip.AddrPort) (net.Conn, error) {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	l := s.network.listeners[to]
	if s.closed || l == nil || len(l.backlog) == cap(l.backlog) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	s.machine.lastPort++
	ours, theirs := s.newConn(netip.AddrPortFrom(s.machine.ip, s.machine.lastPort)), l.sockets.newConn(to)
	ours.peer, theirs.peer = theirs, ours
	l.backlog <- theirs
	return ours, nil
}

// backlog is how many connections wait for a listener, as on Linux.
const backlog = 4096

// firstChosenPort is where Linux begins too.
const firstChosenPort = 32768

type listener struct {
	sockets *Sockets
	addr    netip.AddrPort
	backlog chan *conn
}

// Listen takes a port of the process's machine, which must be free. For port 0 it
// takes one that it has not given out before.
func (s *Sockets) Listen(port uint16) net.Listener {
	s.network.mu.Lock()
	defer s.network.mu.Unlock()
	if port == 0 {
		s.machine.chosenPorts++
		port = firstChosenPort + s.machine.chosenPorts
	}
	l := &listener{s, netip.AddrPortFrom(s.machine.ip, port), make(chan *conn, backlog)}
	if s.network.listeners[l.addr] != nil {
		panic("sim: " + l.addr.String() + " is in use")
	}
	s.network.listeners[l.addr], s.listeners = l, append(s.listeners, l)
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	if c, open := <-l.backlog; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

func (l *listener) Close() error {
	l.sockets.network.mu.Lock()
	defer l.sockets.network.mu.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if listeners := l.sockets.network.listeners; listeners[l.addr] == l {
		delete(listeners, l.addr)
		close(l.backlog)
		for c := range l.backlog {
			c.close()
		}
	}
}
