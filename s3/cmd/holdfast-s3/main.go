// Holdfast-s3 serves an operator's names as S3 buckets. See docs/s3.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/system/logpipe"
	"github.com/ferrowood/holdfast/s3/internal/front"
)

const help = `Serve an operator's names as S3 buckets.
Anyone can read a bucket, and a delete frees no space.

Usage:
  holdfast-s3 [--config FILE] [--listen ADDR] [--domain NAME]... [--keep BUCKET=TIME]...
              [--hold-mib N] [--allow-secrets]
  holdfast-s3 credentials [--config FILE] [--json]
  holdfast-s3 version

Flags:
  --config FILE   an operator's config (default $HOLDFAST_CONFIG)
  --listen ADDR   where to serve plain HTTP (default ` + defaultAddr + `)
  --domain NAME   a host name of this front; BUCKET.NAME then serves that bucket
  --keep BUCKET=TIME
                  store that bucket's new objects for a term, such as 7d, and not for good
  --hold-mib N    MiB of TMPDIR in which uploads wait to be stored as one file
                  (default 10880); with 0, each part is stored once the next comes
  --allow-secrets also store private keys, which anyone can then read for ever
  --json          print the credentials as JSON, not as shell variables

Example:
  holdfast-s3 --config operator.toml &
  export $(holdfast-s3 credentials --config operator.toml)
  aws --endpoint-url http://` + defaultAddr + ` s3 mb s3://history
`

const (
	defaultAddr = "127.0.0.1:9000"
	// maxReadAhead downloads take 6 MiB each, 384 MiB in all. Any others are slower.
	maxReadAhead = 64
	// memoryLimit keeps garbage from taking a front past the 1 GiB of docs/s3.md.
	memoryLimit = 832 << 20
)

// exitStatus is that of the holdfast command.
var exitStatus = map[client.Code]int{client.Failed: 1, client.Usage: 2, client.NotFound: 3, client.Unavailable: 4, client.Busy: 5, client.Denied: 6}

func main() {
	cmd, err := parse(os.Args[1:])
	if errors.Is(err, flag.ErrHelp) {
		fmt.Print(help)
	} else if err != nil {
		fmt.Fprintf(os.Stderr, "holdfast-s3: %v; see holdfast-s3 --help\n", err)
		os.Exit(exitStatus[client.Usage])
	} else if cmd.version {
		fmt.Println("holdfast-s3", client.Release)
	} else if err := cmd.run(); err != nil {
		fmt.Fprintln(os.Stderr, "holdfast-s3:", err)
		os.Exit(exitStatus[client.CodeOf(err)])
	}
}

type command struct {
	config, listen             string
	domains                    front.Domains
	terms                      front.Terms
	credentials, json, version bool
	holdMiB                    uint64
	allowSecrets               bool
}

func parse(args []string) (cmd command, _ error) {
	flags := flag.NewFlagSet("", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.StringVar(&cmd.config, "config", os.Getenv("HOLDFAST_CONFIG"), "")
	flags.StringVar(&cmd.listen, "listen", defaultAddr, "")
	flags.Var(&cmd.domains, "domain", "")
	flags.Var(&cmd.terms, "keep", "")
	flags.Uint64Var(&cmd.holdMiB, "hold-mib", front.DefaultHold>>20, "")
	flags.BoolVar(&cmd.allowSecrets, "allow-secrets", false, "")
	flags.BoolVar(&cmd.json, "json", false, "")
	flags.BoolVar(&cmd.version, "version", false, "")
	err := flags.Parse(args)
	if cmd.version = cmd.version || flags.Arg(0) == "version"; cmd.version {
		return cmd, err
	}
	if cmd.credentials = err == nil && flags.Arg(0) == "credentials"; cmd.credentials {
		err = flags.Parse(flags.Args()[1:])
	}
	switch _, _, badAddr := net.SplitHostPort(cmd.listen); {
	case err != nil:
	case flags.NArg() > 0:
		err = fmt.Errorf("unknown command %q", flags.Arg(0))
	case cmd.config == "":
		err = errors.New("give an operator's config with --config or HOLDFAST_CONFIG")
	case badAddr != nil:
		err = fmt.Errorf("--listen needs an address such as %s, not %q", defaultAddr, cmd.listen)
	}
	return cmd, err
}

func (cmd command) run() error {
	c, err := client.Open(cmd.config, client.WithMaxReadAhead(maxReadAhead), client.WithSecretsAllowed(cmd.allowSecrets))
	if err != nil {
		return err
	}
	defer c.Close()
	keys, err := front.CredentialsOf(c)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", cmd.config, err)
	case cmd.credentials && cmd.json:
		return json.NewEncoder(os.Stdout).Encode(keys)
	case cmd.credentials:
		_, err := fmt.Printf("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", keys.AccessKey, keys.SecretKey)
		return err
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(memoryLimit)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for bucket, term := range cmd.terms {
		if err := c.CheckTerm(ctx, term); client.CodeOf(err) == client.Usage { // A front starts with no keeper too.
			return fmt.Errorf("--keep %s: %w", bucket, err)
		}
	}
	c.FollowHosts()
	return front.Serve(ctx, c, keys, cmd.listen, cmd.domains, cmd.terms, int64(min(cmd.holdMiB, math.MaxInt64>>20))<<20, cmd.config+".attempts", slog.New(slog.NewTextHandler(logpipe.New(os.Stderr), nil)))
}
