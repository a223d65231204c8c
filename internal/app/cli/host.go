package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/fleet"
	"github.com/ferrowood/holdfast/internal/app/metrics"
	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/nat"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func newHost() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "host --dir DIR [--join INVITATION]",
		Short: "Run a host, which lends this machine's disk to a network",
		Long: `Run a host, which lends this machine's disk to a network.

A host that joins with a private invitation is invited, and may take any seat. It
keeps a voucher for its own key, and not the invitation. Any other host is a guest,
until it is started with --join and a private invitation.

Flags are saved in DIR, so the next start needs only --dir. With --count, each
host is a process with a folder under DIR, the next port, and limits of its own.

A host behind a router asks it to forward the port, by UPnP, unless it is given
--no-upnp or --count, or HOLDFAST_UPNP is "off". Stop it with Ctrl-C at any time.`,
		Example: `  holdfast host --dir holdfast --join invitation.txt --space 150GB --link 100mbit
  holdfast host --dir hosts --join invitation.txt --count 40 --regions 10`,
		Args: cobra.NoArgs,
	}
	dir, settings := addDirFlag(cmd, "the host's `folder`"), config.Host{Listen: fmt.Sprint(":", config.HostPort)}
	flags := cmd.Flags()
	invitation := flags.String("join", "", "the network's `invitation`, or a file that holds it; a private one must be in a file, since other users can see arguments")
	addHostFlags(cmd, &settings)

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		saved, err := config.LoadHost(*dir)
		isNew := errors.Is(err, fs.ErrNotExist)
		if err == nil {
			if flags.Changed("link") {
				saved.Up, saved.Down = 0, 0 // or they would overrule it unseen
			}
			applySavedFlags(cmd, func() { settings = saved })
			if (saved.Count == 0) != (settings.Count == 0) {
				return usagef("a folder is for one host or for a --count of them, and %s cannot change: choose another --dir", *dir)
			} else if err := checkMoreHosts(*dir, saved.Count, settings.Count, *invitation); err != nil {
				return err
			}
		} else if !isNew {
			return usagef("%v", err)
		} else if *invitation == "" {
			return usagef("%s holds no host yet: give the network's invitation with --join", *dir)
		}
		secret, err := takeInvitation(&settings, *invitation)
		if err == nil {
			err = completeHost(&settings)
		}
		if err != nil {
			return usagef("%v", err)
		}
		if isNew {
			if err := makeFolder(*dir, *dir, mountsOf(settings.Network)); err != nil {
				return err
			}
		}
		return runHostFolder(cmd.Context(), *dir, settings, secret, newLog(cmd))
	}
	cmd.AddCommand(newHostStatus(), newHostLeave())
	return cmd
}

// addHostFlags adds a flag for each of the settings that a host saves in its folder.
func addHostFlags(cmd *cobra.Command, settings *config.Host) {
	flags := cmd.Flags()
	flags.StringVar(&settings.Listen, "listen", settings.Listen, "the `address` to listen on")
	flags.StringVar(&settings.Advertise, "advertise", "", "the `address` at which others reach it (default: found, and followed as it changes)")
	// --no-upnp keeps the host from changing the router. It is off because many volunteers could not be reached without a
	// forwarded port. Turn it on if the port is forwarded by hand, or the router is not yours. The gain was not measured: UPnP
	// has met only a fake router. See journal/a-volunteers-host.md.
	flags.BoolVar(&settings.NoUPnP, "no-upnp", false, "never ask a router to forward the port")
	flags.StringVar(&settings.Region, "region", "", "a `name` for the machines that may fail together with this one")
	flags.Var(&settings.Space, "space", "the most disk to take (default no limit)")
	// --traffic keeps a capped link within its plan. It is off because the host then holds only about a fifth of the budget.
	// Turn it on if the provider caps or bills traffic. See journal/a-volunteers-host.md.
	flags.Var(&settings.Traffic, "traffic", "a monthly budget, up and down together: the host takes only the shelves that fit it (default no limit)")
	flags.Var(&settings.Link, "link", "the most to upload, and to download (default no limit)")
	flags.Var(&settings.Up, "up", "the most to upload (default --link)")
	flags.Var(&settings.Down, "down", "the most to download (default --link)")
	// --disk-speed lets keepers admit more bytes where seeks are the limit. It is off because too high a figure makes a storm
	// heal late. Turn it on for a solid-state disk. See journal/hard-disks.md.
	flags.Var(&settings.DiskSpeed, "disk-speed", "what the disk reads in a second (default 150MB, as a hard disk does)")
	addMetricsFlag(cmd, &settings.Metrics)
	flags.IntVar(&settings.Count, "count", 0, "run this many hosts")
	flags.IntVar(&settings.Regions, "regions", 0, "with --count, spread them over this many regions")
}

// leastSpace catches a forgotten unit, which would send all of a host's shelves away.
const leastSpace = 100_000

// takeInvitation puts an invitation, if there is one, into the settings. It returns the secret of a private one.
func takeInvitation(settings *config.Host, invitation string) (identity.InvitationSecret, error) {
	if invitation == "" {
		return nil, nil
	}
	invited, secret, err := config.LoadInvitation(invitation)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(invitation); secret != nil && err != nil {
		return nil, errors.New("this invitation is private, and other users of the machine can see a command's arguments: put it in a file, and give --join that file's name")
	}
	if len(settings.Keepers) > 0 && invited.Network != settings.Network {
		return nil, fmt.Errorf("this folder is for network %s and the invitation is to %s: choose another --dir", settings.Network.Short(), invited.Network.Short())
	}
	settings.Invitation = invited
	return secret, nil
}

// completeHost fills in ports, and checks the settings.
func completeHost(settings *config.Host) error {
	if settings.Space > 0 && settings.Space < leastSpace {
		return fmt.Errorf("--space %d is in bytes, and too little for any shelf: give a unit, as in %[1]dGB", int64(settings.Space))
	} else if settings.Traffic > 0 && settings.Traffic < leastSpace {
		return fmt.Errorf("--traffic %d is in bytes, and too little for any shelf: give a unit, as in %[1]dGB", int64(settings.Traffic))
	}
	settings.Region = strings.TrimSpace(settings.Region)
	settings.Listen = config.WithPort(settings.Listen, config.HostPort)
	if _, port, err := config.SplitAddr(settings.Listen); err == nil && settings.Advertise != "" {
		settings.Advertise = config.WithPort(settings.Advertise, port)
	}
	return settings.Validate()
}

func runHostFolder(ctx context.Context, dir string, settings config.Host, secret identity.InvitationSecret, log *slog.Logger) error {
	return inFolder(ctx, dir, settings.Network, log, nil, func(ctx context.Context, data *disk.Pinned) error {
		if settings.Count > 0 {
			return runHosts(ctx, dir, data, settings, secret, log)
		}
		return runHost(ctx, data.Parent(), data, settings, secret, log)
	})
}

func runHost(ctx context.Context, dir string, data disk.FS, settings config.Host, secret identity.InvitationSecret, log *slog.Logger) (err error) {
	allowTimerSlack()
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(fleet.Threads, runtime.GOMAXPROCS(0))) // Each more costs most of a MiB.
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(host.MemoryLimit)
	}
	folder := volunteer.Folder(dir)
	cfg := host.Config{
		DataDir: config.DataDir(dir), FS: data, Region: settings.Region, Keepers: settings.Keepers, Hosts: settings.Hosts,
		Space: int64(settings.Space), Traffic: int64(settings.Traffic), Disk: int64(settings.DiskSpeed), Leaving: folder.Leaving, Log: log,
		Up: cmp.Or(settings.Up, settings.Link).BytesPerSecond(), Down: cmp.Or(settings.Down, settings.Link).BytesPerSecond(),
	}
	cfg.DiskID = disk.ID(cfg.DataDir)
	if cfg.Self, err = hostKey(dir, settings.Network); err != nil {
		return err
	}
	if _, err := cfg.Self.Trust().Adopt(settings.Set); err != nil {
		return err
	}
	stampSoon(ctx, data, log)
	saved, err := saveHost(dir, settings, log)
	if err != nil {
		return err
	}
	cfg.Vouchers = hostVouchers(dir, cfg.Self, secret, log)
	cfg.SaveVouchers = func(all identity.Vouchers) error { return config.SaveVouchers(dir, all) }
	listener, source, err := listen(settings.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	locator := nat.New(nat.Config{
		Listening: listener.Addr().(*net.TCPAddr).AddrPort(), Advertise: settings.Advertise,
		UPnP: !settings.NoUPnP && os.Getenv("HOLDFAST_UPNP") != "off", Log: log,
	})
	cfg.Source, cfg.Locate = source, locator.Locate
	h, err := host.New(cfg)
	if err != nil {
		return err
	}
	log.Info("host listening", "id", cfg.Self.ID(), "addr", listener.Addr().String(), "leaving", folder.Leaving())

	var beside sync.WaitGroup
	defer beside.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	beside.Go(func() { locator.Run(ctx) })
	if !saved {
		beside.Go(func() { saveHostLater(ctx, dir, settings) })
	}
	beside.Go(func() {
		if err := folder.Serve(ctx, h.Status); err != nil {
			log.Warn("this disk cannot hold a socket, so `holdfast host status` will take the host to be stopped", "error", err)
		}
	})
	return monitored(ctx, settings.Metrics, metrics.OfHost(h), func(ctx context.Context) error { return h.Run(ctx, listener) })
}

// saveRetry is how often a host tries again to save its flags.
const saveRetry = 5 * time.Second

// saveHost saves a host's settings, and reports whether it could. It fails only for a folder that has none yet. A host on a full
// or read-only disk can still serve, and would lose its seats if it did not start.
func saveHost(dir string, settings config.Host, log *slog.Logger) (saved bool, _ error) {
	err := settings.Save(dir)
	if err == nil {
		return true, nil
	} else if _, unusable := config.LoadHost(dir); unusable != nil {
		return false, err
	}
	log.Warn("cannot save the flags, so give them again at the next start", "error", err)
	return false, nil
}

// saveHostLater tries to save a host's settings until it can, or ctx ends.
func saveHostLater(ctx context.Context, dir string, settings config.Host) {
	for pause.For(ctx, saveRetry) && settings.Save(dir) != nil {
	}
}

// hostKey returns the folder's key, which it makes on the first start.
func hostKey(dir string, network identity.Network) (*identity.Self, error) {
	self, err := config.LoadKey(dir)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// Under a new key no old shelf could be proved or handed over.
		if usage, err := shelf.Measure(config.DataDir(dir)); err != nil {
			return nil, err
		} else if len(usage.Shelves) > 0 || usage.Trash > 0 {
			return nil, usagef("%s is missing, and the shelves in %s are of no use without it: put it back. If it is lost, delete that folder to join as a new host",
				config.KeyFile(dir), config.DataDir(dir))
		}
		self = identity.NewAnyone(network)
		return self, config.WriteKey(dir, self)
	case err != nil:
		return nil, usagef("%v", err)
	case self.Role() != identity.Anyone || self.Network() != network:
		return nil, usagef("%s is not the key of one of this network's hosts: choose another --dir", config.KeyFile(dir))
	}
	if owner, ok := shelf.OtherOwner(config.DataDir(dir), self.ID()); ok {
		return nil, usagef("the shelves in %s are host %s's, and %s is another's: put back that host's key. If it is lost, delete that folder",
			config.DataDir(dir), owner.Short(), config.KeyFile(dir))
	}
	return self, nil
}
