package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/dashboard"
	"github.com/ferrowood/holdfast/internal/app/gateway"
	"github.com/ferrowood/holdfast/internal/app/metrics"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// cacheVar also reaches the gateway that `holdfast dev` starts.
const cacheVar = "HOLDFAST_CACHE"

func newGateway() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Let plain HTTP clients store and fetch files",
		Long: `Let plain HTTP clients store and fetch files.

Anyone who can reach the gateway may GET /ipfs/CID, with Range. POST /files stores
under the config's operator key, and so takes --token-file or --open. Uploads pass
through TMPDIR. /openapi.yaml describes it all, and / is the dashboard. For HTTPS,
put a proxy in front.`,
		Example: `  holdfast gateway --listen 127.0.0.1:8080 --token-file token &
  curl -H "Authorization: Bearer $(cat token)" -X POST -T block.dat http://127.0.0.1:8080/files`,
		Args: cobra.NoArgs,
	}
	var (
		config   = addConfigFlag(cmd)
		hosts    = addHostFlag(cmd)
		source   = addSourceFlag(cmd)
		settings gateway.Config
		watching watchFlags
		cache    = unit.Size(gateway.DefaultCache)
	)
	listen := cmd.Flags().String("listen", "127.0.0.1:8080", "the `address` to serve HTTP on")
	tokenFile := cmd.Flags().String("token-file", "", "a `file` with the bearer token that stores must send")
	// --open spares clients the token. It is off because whoever reaches the gateway could then spend its operator's quota.
	// Turn it on where only trusted clients can reach it. The gain was not measured. See
	// journal/bugs/b50-cross-site-stores-and-an-advisory.md.
	cmd.Flags().BoolVar(&settings.Open, "open", false, "let anyone store, without a token")
	cmd.Flags().IntVar(&settings.MaxUploads, "max-uploads", gateway.DefaultMaxUploads, "uploads at once; each may take 256 MiB of TMPDIR")
	cmd.Flags().IntVar(&settings.MaxDownloads, "max-downloads", gateway.DefaultMaxDownloads, "downloads at once; each may take 2 MiB of memory")
	cmd.Flags().Var(&cache, "cache", "memory for what was read last, which many readers then share; 0 for none (also $"+cacheVar+")")
	cmd.Flags().BoolVar(&watching.dashboard, "dashboard", true, "show the swarm's health at /")
	addMetricsFlag(cmd, &watching.metrics)
	allowSecrets := addAllowSecretsFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("open", "token-file")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if min(settings.MaxUploads, settings.MaxDownloads) < 1 {
			return usagef("--max-uploads and --max-downloads must be 1 or more; to take no uploads, give neither --token-file nor --open")
		}
		if text := os.Getenv(cacheVar); text != "" && !cmd.Flags().Changed("cache") {
			if err := cache.Set(text); err != nil {
				return usagef("$%s: %v", cacheVar, err)
			}
		}
		if settings.Token, err = readToken(*tokenFile); err != nil {
			return err
		}
		c, err := openClient(config, client.WithSource(*source), client.WithHosts(*hosts...), client.WithMaxReadAhead(gateway.MaxReadAhead), client.WithPartsAhead(),
			client.WithSecretsAllowed(*allowSecrets))
		if err != nil {
			return err
		}
		defer c.Close()
		c.FollowHosts()
		if os.Getenv("GOMEMLIMIT") == "" {
			debug.SetMemoryLimit(settings.Memory() + int64(cache)) // or garbage would double it
		}
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return fmt.Errorf("%w; choose another address with --listen", err)
		}
		settings.Log, settings.Names = newLog(cmd), c
		settings.Log.Info("gateway is listening", "addr", listener.Addr().String(), "stores", settings.Open || settings.Token != "")
		return watching.serve(cmd.Context(), listener, gateway.Cached(gateway.Through(c), int64(cache)), c, settings)
	}
	return cmd
}

// watchFlags are the ways in which a gateway lets the swarm and itself be watched.
type watchFlags struct {
	dashboard bool
	metrics   string
}

func (f watchFlags) serve(ctx context.Context, l net.Listener, swarm gateway.Swarm, c *client.Client, settings gateway.Config) error {
	counts := metrics.NewGateway()
	if f.metrics != "" {
		settings.Count = counts.Count
	}
	g := gateway.New(swarm, settings)
	if f.dashboard {
		g.Mount(dashboard.Prefix, dashboard.New(dashboard.Through(wiring.Of(c).Core.Keepers, c.QuickStat)))
	}
	return monitored(ctx, f.metrics, counts.Node(c.Ping), func(ctx context.Context) error { return g.Serve(ctx, l) })
}

// readToken takes the token from a file, since anyone can read a command line.
func readToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return "", usagef("read the token: %v", err)
	}
	token := strings.TrimSpace(string(text))
	if token == "" {
		return "", usagef("%s is empty; make a token with `openssl rand -hex 32`", path)
	}
	return token, nil
}
