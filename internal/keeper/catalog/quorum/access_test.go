package quorum_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// greets reports whether etcd has anything to say to a key, at either port.
func greets(t *testing.T, c *quorumtest.Cluster, key *identity.Self) (peerPort, clientPort bool) {
	config := &tls.Config{InsecureSkipVerify: true}
	if key != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(key.TLSCertificate()), nil }
	}
	member := c.Configs[0].Members[0]
	transport := &http.Transport{TLSClientConfig: config.Clone(), DisableKeepAlives: true}
	config.NextProtos = []string{fmt.Sprint("holdfast/", rpc.ThisProtocol)}
	if reply, err := (&http.Client{Transport: transport}).Get("https://" + member.PeerAddr + "/members"); err == nil {
		peerPort = true
		_ = reply.Body.Close()
	}
	conn, err := tls.Dial("tcp", member.ClientAddr, config)
	if err != nil {
		t.Fatal(err) // In TLS 1.3, a client hears of its refusal only when it reads.
	}
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, 1)) // A server of HTTP/2 speaks first.
	return peerPort, err == nil
}

func TestOnlyKeepersReachEtcd(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	newLedger(t, c).write(1)
	revoked := c.NewKeeper()
	revoke(t, c, 0, revoked.ID())
	for name, visitor := range map[string]struct {
		key     *identity.Self
		welcome bool
	}{
		"a keeper":                 {c.NewKeeper(), true},
		"a revoked keeper":         {revoked, false},
		"another network's keeper": {identity.NewNetwork().Issue(identity.Keeper, identity.Grant{}), false},
		"an operator":              {c.Admin.Issue(identity.Operator, identity.Grant{Name: "keeper"}), false},
		"a host":                   {identity.NewAnyone(c.Admin.Network()), false},
		"nobody":                   {nil, false},
	} {
		if peerPort, clientPort := greets(t, c, visitor.key); peerPort != visitor.welcome || clientPort != visitor.welcome {
			t.Errorf("%s: let in at the peer port %v, at the client port %v", name, peerPort, clientPort)
		}
	}
}

func TestAKeeperThatIsTooOldDoesNotReachEtcd(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	newLedger(t, c).write(1)
	for name, welcome := range map[string]bool{"": false, "holdfast/1": false, "holdfast/3 holdfast/2": false, "holdfast/4": true, "holdfast/5 holdfast/4": true} {
		config := &tls.Config{InsecureSkipVerify: true, NextProtos: strings.Fields(name), Certificates: []tls.Certificate{c.NewKeeper().TLSCertificate()}}
		conn, err := tls.Dial("tcp", c.Configs[0].Members[0].ClientAddr, config)
		if err == nil {
			_, err = io.ReadFull(conn, make([]byte, 1))
			conn.Close()
		}
		if (err == nil) != welcome {
			t.Errorf("a keeper that asked for %q: %v", name, err)
		}
	}
}

func TestARevokedKeeperLosesTheConnectionsItHas(t *testing.T) {
	testEviction(t, func(c *quorumtest.Cluster, key, _ identity.ID) { revoke(t, c, 0, key) })
}

func TestARemovedKeeperLosesTheConnectionsItHas(t *testing.T) {
	testEviction(t, func(c *quorumtest.Cluster, _, other identity.ID) {
		member := c.Configs[0].Self
		code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
		set := identity.Set{Number: 2, Keepers: []identity.ID{member.ID(), other}, Code: code, Deadline: quorumtest.Deadline}
		if _, err := member.Trust().Adopt(identity.SignSet(c.Admin, set)); err != nil {
			t.Fatal(err)
		}
	})
}

// testEviction checks that distrust ends one keeper's writes, and not another's.
func testEviction(t *testing.T, distrust func(c *quorumtest.Cluster, key, other identity.ID)) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	key, other := c.NewKeeper(), c.NewKeeper()
	client := c.Dial(key)
	write := func(ctx context.Context) error { _, err := client.Put(ctx, "key", "value"); return err }
	retry(t, "write", write)

	distrust(c, key.ID(), other.ID())
	for start := time.Now(); ; {
		ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(t.Context()), time.Second)
		err := write(ctx)
		if cancel(); err != nil {
			break
		} else if time.Since(start) > eventually {
			t.Fatal("it can still write")
		}
	}
	client = c.Dial(other)
	retry(t, "write as another keeper", write)
}

// A member that shuns the others is as good as cut off from them.
func TestClientsLeaveAMemberThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 3)
	newLedger(t, c).check(c.All()...)
	ledgers := make([]*ledger, 20) // They pick members at random.
	for i := range ledgers {
		ledgers[i] = newLedger(t, c)
		ledgers[i].write(1)
	}
	revoke(t, c, 2, c.Configs[0].Self.ID(), c.Configs[1].Self.ID())

	pinned := c.Dial(c.NewKeeper(), 2)
	retry(t, "see the member lose its leader", func(ctx context.Context) error {
		if _, err := pinned.Put(ctx, "key", "value"); !errors.Is(err, rpctypes.ErrNoLeader) {
			return fmt.Errorf("a write ended in %v", err)
		}
		return nil
	})
	for _, l := range ledgers {
		l.write(1)
	}
}

// revoke tells one member of some revocations.
func revoke(t *testing.T, c *quorumtest.Cluster, index int, keys ...identity.ID) {
	list := identity.Sign(c.Admin, identity.Revocations{Keys: keys})
	if _, err := c.Configs[index].Self.Trust().Revoke(list); err != nil {
		t.Fatal(err)
	}
}

func TestEtcdConnectsFromItsOwnAddress(t *testing.T) {
	t.Parallel()
	c := quorumtest.New(t, 3)
	cfg := c.Configs[0]
	absent := cfg.Members[2]
	var listeners []net.Listener
	for _, addr := range []string{absent.PeerAddr, absent.ClientAddr} {
		l, err := net.Listen("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		listeners = append(listeners, l)
	}
	c.Start(0, 1)
	cfg.Members = []quorum.Member{absent}
	client, err := quorum.Dial(cfg, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	go client.Get(t.Context(), "key") // It dials only when it has something to ask.

	for _, l := range listeners {
		_ = l.(*net.TCPListener).SetDeadline(time.Now().Add(eventually))
		for range 8 {
			conn, err := l.Accept()
			if err != nil {
				t.Fatal(err)
			}
			_ = conn.Close()
			from := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
			if from != c.Configs[0].Listen && from != c.Configs[1].Listen {
				t.Fatalf("a connection to %v came from %v", l.Addr(), from)
			}
		}
	}
}
