package quorum

import (
	"net"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// B1702. These members refuse every keeper, which shows the order in which each tries them.
func TestKeepersThatLoseAMemberDoNotAllGoToTheSameOther(t *testing.T) {
	cfg := Config{Self: rpctest.NewNetwork().Keeper(), Deadline: settings.DefaultDeadline}
	tried := make(chan int, 3)
	for i := range cap(tried) {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		cfg.Members = append(cfg.Members, Member{ClientAddr: l.Addr().String()})
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				tried <- i
				conn.Close()
			}
		}()
	}
	const keepers = 300
	toNext := 0
	for range keepers {
		_, _ = newClientConn(cfg, nil).dial(t.Context(), "")
		if first, second, _ := <-tried, <-tried, <-tried; second == (first+1)%3 {
			toNext++
		}
	}
	if toNext < keepers/4 || toNext > keepers*3/4 {
		t.Errorf("%d keepers of %d went on to the next member in the list", toNext, keepers)
	}
}
