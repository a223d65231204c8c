package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/rpc"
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
	cmd.Flags().Var(&f.rate, "rate", "use no more of the link than this, such as 20mbit")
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

// maxNamed is how many failures are named again at the end of a command.
const maxNamed = 10

// failures collects what went wrong in a command that carries on regardless.
type failures struct {
	first error
	count int
	names []string
}

func (f *failures) add(name string, err error) {
	f.first = cmp.Or(f.first, fmt.Errorf("%s: %w", name, err))
	if f.count++; f.count <= maxNamed {
		f.names = append(f.names, name)
	}
}

// tell says at once that an item failed, unless it is the only one: then the
// command's own error says it. What was cut short, or not tried, is only counted.
func (f *failures) tell(w io.Writer, name string, err error, total int64) {
	if f.add(name, err); total > 1 && !errors.Is(err, context.Canceled) && !errors.Is(err, bulk.ErrNotTried) {
		fmt.Fprintf(w, "holdfast: %s: %v\n", name, err)
	}
}

// err sums the failures up, under the code of the first.
func (f *failures) err(total int64) error {
	switch {
	case f.count == 0:
		return nil
	case total == 1:
		return itemized{f.first}
	}
	message := fmt.Sprintf("%d of %d were not done:", f.count, total)
	for _, name := range f.names {
		message += "\n  " + name
	}
	if more := f.count - len(f.names); more > 0 {
		message += fmt.Sprintf("\n  and %d more", more)
	}
	if errors.Is(f.first, context.Canceled) {
		message += "\nIt was interrupted. Run the same command to go on from here."
	} else if message += "\nThe first to fail was " + f.first.Error() + adviceFor(f.first); codeOf(f.first) == rpc.Unavailable || codeOf(f.first) == rpc.Busy {
		message += "\nRun the same command later to try them again."
	}
	return itemized{rpc.Errorf(codeOf(f.first), "%s", message)}
}
