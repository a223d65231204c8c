package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/ferrowood/holdfast/internal/drill/skip"
)

// B2780. A lookup that waits for the dead server takes 5 s. A keeper allows a member 1.5 s, and etcd 2.5 s. The fourth is no member.
func TestKeepersFormAQuorumThoughTheirFirstNameServerIsDead(t *testing.T) {
	t.Parallel()
	dead, alive := listenAsNameServer(t), listenAsNameServer(t)
	go answerWithLoopback(alive)
	onKeeper, onClient := withNameServers(t, dead, alive), withNameServers(t, alive)

	admin, port := filepath.Join(t.TempDir(), "network"), freePorts(12)
	args := []string{"init", "--dir", admin}
	for i := range 4 {
		args = append(args, fmt.Sprintf("k%d.chain.test:%d", i+1, port+3*i))
	}
	want(t, done, args...)
	for i := 1; i <= 4; i++ {
		dir := filepath.Join(admin, fmt.Sprint("keeper-", i))
		keeper := onKeeper(t.Context(), "keeper", "--dir", dir)
		check(t, keeper.Start())
		t.Cleanup(func() { keeper.Wait() })
	}
	before(t, time.Now().Add(waitLimit), func() error {
		out, _ := onClient(t.Context(), "status", "--json", "--config", filepath.Join(admin, "operator.toml")).CombinedOutput()
		if !strings.Contains(string(out), `"keepers":4`) {
			return errors.New("not every keeper has a session: " + string(out))
		}
		return nil
	})
}

// listenAsNameServer takes port 53 of a loopback address, since resolv.conf can name no other port.
func listenAsNameServer(t *testing.T) net.PacketConn {
	conn, err := net.ListenPacket("udp", fmt.Sprintf("127.53.%d.%d:53", rand.N(256), 1+rand.N(254)))
	if err != nil {
		skip.Because(t, "this test needs port 53: "+err.Error())
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

// answerWithLoopback says that every name has the address 127.0.0.1, and no other.
func answerWithLoopback(conn net.PacketConn) {
	for packet := make([]byte, 1<<12); ; {
		n, from, err := conn.ReadFrom(packet)
		var m dnsmessage.Message
		if err != nil {
			return
		} else if m.Unpack(packet[:n]) != nil || len(m.Questions) != 1 {
			continue
		}
		m.Response, m.RecursionAvailable = true, true
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
		}
		if reply, err := m.Pack(); err == nil {
			_, _ = conn.WriteTo(reply, from)
		}
	}
}

// withNameServers returns a way to run the program with a resolv.conf of its own.
func withNameServers(t *testing.T, servers ...net.PacketConn) func(context.Context, ...string) *exec.Cmd {
	needTools(t, "unshare", "mount")
	conf, text := filepath.Join(t.TempDir(), "resolv.conf"), ""
	for _, s := range servers {
		text += fmt.Sprintln("nameserver", s.LocalAddr().(*net.UDPAddr).IP)
	}
	check(t, os.WriteFile(conf, []byte(text), 0o644))
	command := func(ctx context.Context, args ...string) *exec.Cmd {
		wrapper := []string{"--mount", "sh", "-c", `mount --bind "$0" /etc/resolv.conf && exec "$@"`, conf, holdfast}
		cmd := exec.CommandContext(ctx, "unshare", append(wrapper, args...)...)
		cmd.Env = append(os.Environ(), "GODEBUG=netdns=go", "HTTPS_PROXY=", "https_proxy=") // Releases have no other resolver.
		return cmd
	}
	if out, err := command(t.Context(), "--help").CombinedOutput(); err != nil {
		skip.Because(t, "this test needs a mount namespace: "+string(out))
	}
	return command
}
