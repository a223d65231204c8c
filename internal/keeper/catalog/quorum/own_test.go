package quorum_test

import (
	"context"
	"net"
	"runtime"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

// B2781. The public address is one at which nothing listens, as a router with no hairpin makes it look from inside.
func TestAKeeperReachesItsOwnMemberThoughItsPublicAddressLeadsNowhere(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		skip.Because(t, "this test needs more than one loopback address")
	}
	c := quorumtest.New(t, 1)
	cfg := c.Configs[0]
	_, port, _ := net.SplitHostPort(cfg.Members[0].ClientAddr)
	cfg.Members[0].ClientAddr = "127.200.0.1:" + port
	c.Start(0)

	client, err := quorum.Dial(cfg, c.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	retry(t, "write", func(ctx context.Context) error {
		_, err := client.Put(ctx, "key", "value")
		return err
	})
}
