package quorum_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/quorum"
	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
)

// greets reports whether etcd has anything to say to a key, at either port.
func greets(t *testing.T, c *quorumtest.Cluster, key *identity.Self) (peerPort, clientPort bool) {
	config := &tls.Config{InsecureSkipVerify: true}
	if key != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return new(key.TLSCertificate()), nil }
	}
	member := c.Configs[0].Members[0]
	transport := &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}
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
	revoke(t, c, revoked)
	for name, visitor := range map[string]struct {
		key     *identity.Self
		welcome bool
	}{
		"a keeper":                 {c.NewKeeper(), true},
		"a revoked keeper":         {revoked, false},
		"another network's keeper": {identity.NewNetwork().Issue(identity.Keeper, identity.Grant{}), false},
		"an operator":              {c.Admin.Issue(identity.Operator, identity.Grant{Name: "keeper"}), false},
		"a host":                   {identity.NewAnyone(c.Admin.ID()), false},
		"nobody":                   {nil, false},
	} {
		if peerPort, clientPort := greets(t, c, visitor.key); peerPort != visitor.welcome || clientPort != visitor.welcome {
			t.Errorf("%s: let in at the peer port %v, at the client port %v", name, peerPort, clientPort)
		}
	}
}

func TestARevokedKeeperLosesTheConnectionsItHas(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	key := c.NewKeeper()
	client := c.Dial(key)
	write := func(ctx context.Context) error { _, err := client.Put(ctx, "key", "value"); return err }
	retry(t, "write", write)

	revoke(t, c, key)
	for start := time.Now(); ; {
		ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(t.Context()), time.Second)
		err := write(ctx)
		if cancel(); err != nil {
			break
		} else if time.Since(start) > eventually {
			t.Fatal("it can still write")
		}
	}
	newLedger(t, c).write(1)
}

func revoke(t *testing.T, c *quorumtest.Cluster, key *identity.Self) {
	list := identity.Sign(c.Admin, identity.Revocations{Keys: []identity.ID{key.ID()}})
	if _, err := c.Configs[0].Self.Trust().Revoke(list); err != nil {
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

	for _, l := range listeners {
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
