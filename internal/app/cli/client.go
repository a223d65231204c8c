package cli

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// transferFlags are those that put and get share.
type transferFlags struct {
	config  *configFlag
	timeout unit.Duration
	rate    unit.Rate
	quiet   bool
}

// addClientFlags adds only --config and --timeout.
func addClientFlags(cmd *cobra.Command) *transferFlags {
	f := &transferFlags{config: addConfigFlag(cmd)}
	cmd.Flags().Var(&f.timeout, "timeout", "give up on whatever is not done after this long, such as 10m")
	return f
}

func addTransferFlags(cmd *cobra.Command) *transferFlags {
	f := addClientFlags(cmd)
	// --rate leaves part of the link to other programs. It is off because only the user knows the link, and it slows transfers.
	// Turn it on beside a running chain node. The gain was not measured. See journal/when-a-client-stops-waiting.md.
	cmd.Flags().Var(&f.rate, "rate", "use no more of the link than this, such as 20mbit")
	// --quiet keeps progress off the terminal. It is off because a long transfer would seem to hang. Turn it on where the
	// terminal is recorded. The gain was not measured. No journal entry covers it.
	cmd.Flags().BoolVarP(&f.quiet, "quiet", "q", false, "show no progress")
	return f
}

// hostAddrs is the value of --host.
type hostAddrs []string

func addHostFlag(cmd *cobra.Command) *hostAddrs {
	hosts := new(hostAddrs)
	cmd.Flags().Var(hosts, "host", "the `address` of any running host, to read through if every keeper is gone; may be repeated")
	return hosts
}

func (h *hostAddrs) String() string { return strings.Join(*h, ",") }
func (h *hostAddrs) Type() string   { return "address" }

func (h *hostAddrs) Set(text string) error {
	addr, err := config.HostAddr(text)
	*h = append(*h, addr)
	return err
}

// run calls transfer with a client, and a context that ends with the timeout.
func (f *transferFlags) run(cmd *cobra.Command, transfer func(context.Context, *client.Client) error, opts ...client.Option) error {
	c, err := openClient(f.config, append(opts, client.WithRate(f.rate.BytesPerSecond()))...)
	if err != nil {
		return err
	}
	defer c.Close()
	return transfer(limitTime(cmd, f.timeout), c)
}

func addSourceFlag(cmd *cobra.Command) *netip.Addr {
	source := new(netip.Addr)
	cmd.Flags().TextVar(source, "source", netip.Addr{}, "the local `IP` address that calls to the swarm come from")
	return source
}

func openClient(config *configFlag, opts ...client.Option) (*client.Client, error) {
	path, err := config.path()
	if err != nil {
		return nil, err
	}
	c, err := client.Open(path, opts...)
	if err != nil {
		return nil, fmt.Errorf("%w; --config, or %s, must name a config from whoever runs the network", err, configVariable)
	}
	return c, nil
}
