package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/app/metrics"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/logpipe"
)

func addMetricsFlag(cmd *cobra.Command, addr *string) {
	// --metrics gives a monitor the node's figures and health. It is off because the port has no TLS or login, and it took an
	// idle host from 6.1 to 9.8 MiB. Turn it on for keepers, and wherever alerts are wanted. The gain was not measured. See
	// journal/a-dashboard-that-costs-little.md.
	cmd.Flags().StringVar(addr, "metrics", "", "an `address` to serve /metrics, /healthz and /readyz on, without TLS (default none)")
}

// monitored runs a node, and shows it to monitoring at addr unless that is empty.
func monitored(ctx context.Context, addr string, node metrics.Node, run func(context.Context) error) error {
	if addr == "" {
		return run(ctx)
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --metrics", err)
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return node.Serve(ctx, listener) })
	g.Go(func() error { return run(ctx) })
	return g.Wait()
}

// logFormat is the value of --log.
type logFormat string

func addLogFlag(root *cobra.Command) {
	root.PersistentFlags().Var(new(logFormat("text")), "log", "how nodes write their logs: text or json")
	root.RegisterFlagCompletionFunc("log", cobra.FixedCompletions([]string{"text", "json"}, cobra.ShellCompDirectiveNoFileComp))
}

func (f *logFormat) String() string { return string(*f) }
func (f *logFormat) Type() string   { return "format" }

func (f *logFormat) Set(text string) error {
	if text != "text" && text != "json" {
		return errors.New("choose text or json")
	}
	*f = logFormat(text)
	return nil
}

// newLog returns the log of a command that keeps running. HOLDFAST_LOG sets
// its level: debug, info (the default), warn or error.
func newLog(cmd *cobra.Command) *slog.Logger {
	var level slog.Level
	level.UnmarshalText([]byte(os.Getenv("HOLDFAST_LOG")))
	out, options := logpipe.New(cmd.ErrOrStderr()), &slog.HandlerOptions{Level: level, ReplaceAttr: showPaths}
	log := slog.New(slog.NewTextHandler(out, options))
	if wantsJSON(cmd) || cmd.Flag("log").Value.String() == "json" {
		log = slog.New(slog.NewJSONHandler(out, options))
	}
	guard.SetLog(log)
	return log
}

// showPaths keeps the paths of [disk.Hold] out of the log.
func showPaths(_ []string, attr slog.Attr) slog.Attr {
	if attr.Value.Kind() == slog.KindString {
		return slog.String(attr.Key, disk.Shown(attr.Value.String()))
	} else if err, ok := attr.Value.Any().(error); ok {
		return slog.Any(attr.Key, disk.ShownError(err))
	}
	return attr
}

// logFlags has a child process write its log as log does.
func logFlags(log *slog.Logger) []string {
	if _, inJSON := log.Handler().(*slog.JSONHandler); inJSON {
		return []string{"--log", "json"}
	}
	return nil
}
