package swarm

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// Role is what a node does.
type Role string

// The roles.
const (
	Host    Role = "host"
	Keeper  Role = "keeper"
	Gateway Role = "gateway"
)

// Node is one node, through all of its restarts. Its methods are safe for
// concurrent use.
type Node struct {
	ID       string         `json:"id"`
	Role     Role           `json:"role"`
	Region   string         `json:"region"`
	Addr     netip.AddrPort `json:"addr"`
	Dir      string         `json:"dir"`
	FirstPID int            `json:"pid"`
	Argv     []string       `json:"argv"`

	env []string // as dev set it; nil for the drill's own

	mu      sync.Mutex
	process *process
	spent   time.Duration // by the processes that the drill has killed
}

// String returns the name of the node's folder.
func (n *Node) String() string { return filepath.Base(n.Dir) }

// IP returns the address that the node listens on.
func (n *Node) IP() netip.Addr { return n.Addr.Addr() }

// URL returns where a gateway serves.
func (n *Node) URL() string { return "http://" + n.Addr.String() }

// DataDir returns the node's disk: all that it saves but its key and settings.
func (n *Node) DataDir() string { return filepath.Join(n.Dir, "data") }

// LogFile is where the node's output goes.
func (n *Node) LogFile() string { return filepath.Join(n.Dir, "drill.log") }

// Running reports whether the node has a process, paused or not.
func (n *Node) Running() bool { return n.current().running() }

// Pause freezes the node. Its kernel still accepts connections.
func (n *Node) Pause() error { return n.current().pause() }

// Resume wakes a paused node.
func (n *Node) Resume() error { return n.current().resume() }

// Kill ends the node without warning, if it runs, and waits until it has let
// go of its port and its files.
func (n *Node) Kill() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.kill()
}

func (n *Node) kill() error {
	n.spent += n.process.cpu()
	if err := n.process.kill(); err != nil {
		return fmt.Errorf("kill %v: %w", n, err)
	}
	return nil
}

// Restart kills the node if it runs, and starts it again. It does not wait for
// the node to listen: see [Node.AwaitListening].
func (n *Node) Restart() error { return n.RestartAs(n.Argv) }

// RestartAs is like Restart, with another command this once.
func (n *Node) RestartAs(argv []string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.kill(); err != nil {
		return err
	}
	p, err := spawn(argv, n.env, n.LogFile())
	if err != nil {
		return fmt.Errorf("restart %v: %w", n, err)
	}
	n.process = p
	return nil
}

// AwaitListening returns once the node accepts connections, or has exited.
func (n *Node) AwaitListening(ctx context.Context) error {
	return n.current().await(ctx, func() bool {
		conn, err := net.DialTimeout("tcp", n.Addr.String(), time.Second)
		if err == nil {
			conn.Close()
		}
		return err == nil
	})
}

// CPU returns the processor time that the node has used. It is zero but on Linux.
func (n *Node) CPU() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.spent + n.process.cpu()
}

// Memory returns the node's resident anonymous memory, in bytes. It is zero
// but on Linux.
func (n *Node) Memory() int64 { return n.current().memory() }

// PeakMemory returns the most memory that the node has had since it started. It is zero but on Linux.
func (n *Node) PeakMemory() int64 { return n.current().peakMemory() }

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// WithFlag returns a copy of argv in which flag has this value.
func WithFlag(argv []string, flag, value string) []string {
	argv = slices.DeleteFunc(slices.Clone(argv), func(arg string) bool { return strings.HasPrefix(arg, flag+"=") })
	if i := slices.Index(argv, flag); i >= 0 {
		argv = slices.Delete(argv, i, min(i+2, len(argv)))
	}
	return append(argv, flag, value)
}

// StartGateway starts an operator's client that reaches the swarm from the
// address source. It listens on 127.0.0.1, so the drill's own talk with it is
// neither cut nor capped with source.
func (s *Swarm) StartGateway(ctx context.Context, source netip.Addr) (*Node, error) {
	return s.StartClient(ctx, "operator-"+source.String(), s.Holdfast, "gateway", "--config", s.Config, "--source", source.String(), "--open")
}

// StartClient starts a gateway or an S3 front, and has it listen on 127.0.0.1. The name is for its log.
func (s *Swarm) StartClient(ctx context.Context, name string, argv ...string) (*Node, error) {
	addr, err := FreePort(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	if err != nil {
		return nil, err
	}
	return s.startAdded(ctx, &Node{Role: Gateway, Addr: addr, Dir: filepath.Join(s.Dir, name), Argv: append(argv, "--listen", addr.String())})
}

// StartPlainKeeper signs the network's next keeper into its set, and starts it. They are numbered from 1.
func (s *Swarm) StartPlainKeeper(ctx context.Context, number int) (*Node, error) {
	addr, err := FreePort(netip.AddrFrom4([4]byte{127, 254, byte(number), 1}))
	if err != nil {
		return nil, err
	} else if _, err := Run(s.Command(ctx, "keeper", "add", "--dir", s.Admin, addr.String())); err != nil {
		return nil, err
	}
	dir := filepath.Join(s.Admin, fmt.Sprint("keeper-", number))
	return s.startAdded(ctx, &Node{Role: Keeper, Addr: addr, Dir: dir, Argv: []string{s.Holdfast, "keeper", "--dir", dir}})
}

func (s *Swarm) startAdded(ctx context.Context, n *Node) (*Node, error) {
	if err := n.Restart(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.added = append(s.added, n)
	s.mu.Unlock()
	return n, n.AwaitListening(ctx)
}

// AddLike returns a node that has the flags of another, but a new folder and address.
// It has not been started. A keeper takes its address from the settings in its folder.
func (s *Swarm) AddLike(other *Node) *Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := len(s.added)
	ip := netip.AddrFrom4([4]byte{127, 255, byte(1 + i), 1})
	n := &Node{Role: other.Role, Region: other.Region, Addr: netip.AddrPortFrom(ip, other.Addr.Port()), env: other.env}
	n.Dir = filepath.Join(s.Dir, fmt.Sprintf("added-%s-%d", n.Role, i+1))
	n.Argv = WithFlag(WithFlag(other.Argv, "--dir", n.Dir), "--listen", n.Addr.String())
	s.added = append(s.added, n)
	return n
}

// OperatorIP returns the i-th of 250 loopback addresses that dev does not use.
func OperatorIP(i int) netip.Addr { return netip.AddrFrom4([4]byte{127, 255, 0, byte(1 + i)}) }

// FreePort returns an address at ip on which nothing listens.
func FreePort(ip netip.Addr) (netip.AddrPort, error) {
	l, err := net.Listen("tcp", netip.AddrPortFrom(ip, 0).String())
	if err != nil {
		return netip.AddrPort{}, err
	}
	defer l.Close()
	return netip.ParseAddrPort(l.Addr().String())
}
