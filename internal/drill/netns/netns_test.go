package netns

import (
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

var (
	network    *Network
	errNetwork error
)

func TestMain(m *testing.M) {
	network, errNetwork = Enter()
	os.Exit(m.Run())
}

func needNetwork(t *testing.T) {
	if errNetwork != nil {
		skip.Because(t, errNetwork.Error())
	}
}

func addr(last byte) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 9, last}) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// arrives reports whether a datagram gets through.
func arrives(from, to netip.Addr) bool {
	listen := func(a netip.Addr) *net.UDPConn { return must(net.ListenUDP("udp", &net.UDPAddr{IP: a.AsSlice()})) }
	sender, receiver := listen(from), listen(to)
	defer sender.Close()
	defer receiver.Close()
	must(sender.WriteTo([]byte{1}, receiver.LocalAddr())) // A cut must not show here.
	receiver.SetDeadline(time.Now().Add(300 * time.Millisecond))
	_, err := receiver.Read(make([]byte, 1))
	return err == nil
}

func TestCuts(t *testing.T) {
	needNetwork(t)
	a, b, c := addr(1), addr(2), addr(3)
	want := func(when string, ab, ba, ac bool) {
		t.Helper()
		if got := [...]bool{arrives(a, b), arrives(b, a), arrives(a, c)}; got != [...]bool{ab, ba, ac} {
			t.Errorf("%s: a to b, b to a and a to c arrive: %v", when, got)
		}
	}
	oneWay := must(network.OneWay(Addrs{a}, Addrs{b}))
	want("one way", false, true, true)
	alone := must(network.Isolate(a))
	want("isolated too", false, false, false)
	must(0, alone.Heal())
	want("one way again", false, true, true)
	must(0, oneWay.Heal())
	must(network.Partition(Addrs{a}, Addrs{b}))
	want("partitioned", false, false, true)
	must(0, network.HealAll())
	want("healed", true, true, true)
}

func send(from, to netip.Addr, size int) {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: to.AsSlice()}))
	defer listener.Close()
	out := must(net.DialTCP("tcp", &net.TCPAddr{IP: from.AsSlice()}, listener.Addr().(*net.TCPAddr)))
	go func() { out.Write(make([]byte, size)); out.Close() }()
	in := must(listener.Accept())
	defer in.Close()
	must(io.Copy(io.Discard, in))
}

func TestCapsHoldBothWaysAndAreCounted(t *testing.T) {
	needNetwork(t)
	const size, rate = 100_000, 4 * unit.Mbit
	const least = 400 * time.Millisecond // for two flows that share the link
	capped, x, y := addr(11), addr(12), addr(13)
	must(0, network.Cap([]Link{{capped, rate, rate}}, 200*time.Millisecond))
	counter := must(network.Count(Addrs{capped}, Addrs{x}))
	for name, flows := range map[string][][2]netip.Addr{
		"up":   {{capped, x}, {capped, y}},
		"down": {{x, capped}, {y, capped}},
	} {
		start := time.Now()
		var wg sync.WaitGroup
		for _, flow := range flows {
			wg.Go(func() { send(flow[0], flow[1], size) })
		}
		wg.Wait()
		if took := time.Since(start); took < least {
			t.Errorf("%s took %v, less than the link allows", name, took)
		} else {
			t.Logf("%s took %v", name, took)
		}
	}
	start := time.Now()
	send(capped, netip.MustParseAddr("127.0.0.1"), 100*size)
	if took := time.Since(start); took >= 50*least {
		t.Errorf("the drill's own traffic took %v, as if it were capped", took)
	}
	if got := must(counter.Bytes()); got <= size || got >= 2*size {
		t.Errorf("counted %d bytes for one flow of %d", got, size)
	}
}
