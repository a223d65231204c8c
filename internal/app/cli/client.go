package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// transferFlags are those that put and get share.
type transferFlags struct {
	config  *configFlag
	timeout unit.Duration
	rate    unit.Rate
	quiet   bool
}

func addTransferFlags(cmd *cobra.Command) *transferFlags {
	f := &transferFlags{config: addConfigFlag(cmd)}
	cmd.Flags().Var(&f.timeout, "timeout", "give up on whatever is not done after this long, such as 10m")
	// --rate leaves part of the link to other programs. It is off because only the user knows the link, and it slows transfers.
	// Turn it on beside a running chain node. The gain was not measured. See journal/when-a-client-stops-waiting.md.
	cmd.Flags().Var(&f.rate, "rate", "use no more of the link than this, such as 20mbit")
	// --quiet keeps progress off the terminal. It is off because a long transfer would seem to hang. Turn it on where the
	// terminal is recorded. The gain was not measured. No journal entry covers it.
	cmd.Flags().BoolVarP(&f.quiet, "quiet", "q", false, "show no progress")
	return f
}

// run calls transfer with a client, and a context that ends with the timeout.
func (f *transferFlags) run(cmd *cobra.Command, transfer func(context.Context, *client.Client) error) error {
	c, err := openClient(f.config, client.WithRate(f.rate.BytesPerSecond()))
	if err != nil {
		return err
	}
	defer c.Close()
	ctx := cmd.Context()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(f.timeout))
		defer cancel()
	}
	return transfer(ctx, c)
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
