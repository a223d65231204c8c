package cli

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/fleet"
	"github.com/ferrowood/holdfast/internal/app/metrics"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func newKeeper() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "keeper --dir DIR",
		Short:   "Run a keeper, which keeps the catalog, checks proofs and orders repairs",
		Example: "  holdfast keeper --dir keeper-1",
		Args:    cobra.NoArgs,
	}
	dir := addDirFlag(cmd, "the keeper's `folder`, as init or keeper add made it")
	listenAddr := cmd.Flags().String("listen", "", "the `address` to listen on (default: as in its settings)")
	// --restored prevents a false not_found after a restore, which can look like a restart. It is off because misses are then
	// unavailable for good, where a plain restart needs five minutes. Turn it on for the first start from a backup.
	// The gain was not measured. See journal/bugs/b20-not-found-after-a-lost-catalog.md.
	restored := cmd.Flags().Bool("restored", false, "its folder is from a backup: the catalog counts as lost, and never says not_found again")
	link := 1000 * unit.Mbit
	cmd.Flags().Var(&link, "link", "its download; under sums it keeps its proofs within that")
	var metricsAddr string
	addMetricsFlag(cmd, &metricsAddr)
	cmd.AddCommand(newKeeperAdd(), newKeeperRemove(), newKeeperMembers(), newKeeperAnnounce())

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		settings, err := config.LoadKeeper(*dir)
		if errors.Is(err, fs.ErrNotExist) {
			return usagef("%s is not a keeper's folder: mount its disk, or copy one that `holdfast init` made", *dir)
		} else if err != nil {
			return usagef("%v", err)
		}
		settings.Listen = cmp.Or(*listenAddr, settings.Listen, listenAddrFor(settings.Addr))
		log := newLog(cmd)
		err = runKeeper(cmd.Context(), *dir, settings, *restored, link, metricsAddr, log)
		for changed := new(keeper.MembersChangedError); errors.As(err, changed); {
			if cmd.Context().Err() != nil {
				return nil
			}
			log.Info("starting again, since the members have changed")
			if saved, err := saveMembers(cmd.Context(), *dir, changed.Set, log); !saved {
				return err
			}
			err = runKeeper(cmd.Context(), *dir, settings, false, link, metricsAddr, log)
		}
		if errors.Is(err, keeper.ErrRestart) && cmd.Context().Err() == nil {
			log.Error("starting again", "err", err)
			return errors.Join(err, restartKeeper(*restored))
		}
		return err
	}
	return cmd
}

// saveMembers waits until the disk takes a set with new members, since a keeper must not run with
// members that it could forget. It gives up if the folder goes, or, with no error, if ctx ends.
func saveMembers(ctx context.Context, dir string, set identity.SignedSet, log *slog.Logger) (saved bool, _ error) {
	for first := true; first || pause.For(ctx, folderCheckInterval); first = false {
		if _, err := os.Stat(config.KeyFile(dir)); disk.IsMissing(err) {
			return false, folderGone(dir, disk.ErrGone)
		}
		if err := config.NoteMembers(dir, set); err == nil {
			return true, nil
		} else if first {
			log.Error("cannot save the new members, so this keeper waits until its folder can be written", "err", err)
		}
	}
	return false, nil
}

// restartKeeper replaces this process with a new run of its command, and returns only if it
// cannot, as on Windows. A restore has been noted on the keeper's disk, and counts once.
func restartKeeper(restored bool) error {
	program, err := fleet.OwnProgram()
	if err != nil {
		return err
	}
	args := os.Args
	if restored {
		args = slices.Concat(args, []string{"--restored=false"})
	}
	return syscall.Exec(program, args, os.Environ())
}

func runKeeper(ctx context.Context, dir string, settings config.Keeper, restored bool, link unit.Rate, metricsAddr string, log *slog.Logger) (err error) {
	// etcd would call the other members through a proxy, and has no setting against that.
	if err := errors.Join(os.Unsetenv("HTTPS_PROXY"), os.Unsetenv("https_proxy")); err != nil {
		return err
	}
	cfg := keeper.Config{Addr: settings.Addr, OpenFiles: disk.OpenFileLimit(), Restored: restored, Link: link.BytesPerSecond(), Log: log}
	if cfg.Self, err = config.LoadKey(dir); err != nil {
		return usagef("%v", err)
	} else if cfg.Self.Role() != identity.Keeper {
		return usagef("%s is not a keeper's key", config.KeyFile(dir))
	}
	if _, err := cfg.Self.Trust().Adopt(settings.Set); err != nil {
		return usagef("%v", err)
	} else if err := config.AdoptMembers(dir, cfg.Self.Trust()); err != nil {
		return usagef("%v", err)
	}
	if cfg.Settings, err = settings.Settings.Network(); err != nil {
		return usagef("%v", err)
	}
	for _, m := range settings.Members {
		cfg.Members = append(cfg.Members, quorum.Member{Peer: rpc.Peer{ID: m.ID, Addr: m.Addr}, PeerAddr: m.PeerAddr, ClientAddr: m.ClientAddr})
	}

	prepare := func() error { return config.GoRoundCorruption(dir, keeper.EtcdDir) }
	return inFolder(ctx, dir, cfg.Self.Network(), log, prepare, func(ctx context.Context, data *disk.Pinned) error {
		stampSoon(ctx, data, log)
		data.Require(keeper.EtcdDir) // Etcd would go on confirming writes to files that have been deleted.
		cfg.FS, cfg.IndexFS = data, data.Sub(filepath.Base(disk.SoundPath(filepath.Join(config.DataDir(dir), keeper.IndexDir))))
		cfg.DataDir = data.Path() // Etcd goes by paths.
		return serveKeeper(ctx, data.Parent(), cfg, settings, metricsAddr, log)
	})
}

func serveKeeper(ctx context.Context, dir string, cfg keeper.Config, settings config.Keeper, metricsAddr string, log *slog.Logger) error {
	listener, source, err := listen(settings.Listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	cfg.Source = source
	cfg.HasRun, cfg.NoteRun = config.HasRun(dir), func() error { return config.NoteRun(dir) }
	cfg.SaveSecrets = func(secrets []sums.Secret) error { return config.SaveSecrets(dir, secrets) }
	if cfg.Secrets, err = config.LoadSecrets(dir); err != nil {
		log.Warn("starting without the secret for sums; other keepers and the admin have it too", "error", err)
	}
	was := cfg.Self.Trust().Set()
	k, err := keeper.New(cfg)
	if is := cfg.Self.Trust().Set(); err == nil && !slices.Equal(is.Keepers[:is.Members], was.Keepers[:was.Members]) {
		// It was stopped just after it had heard of them.
		if saved, err := saveMembers(ctx, dir, cfg.Self.Trust().SignedSet(), log); !saved {
			return err
		}
	}
	if err != nil {
		return err
	}
	if os.Getenv("GOGC") == "" {
		go limitGarbage(ctx, garbagePercent)
	}
	log.Info("keeper listening", "id", cfg.Self.ID(), "addr", cfg.Addr)
	return monitored(ctx, metricsAddr, metrics.OfKeeper(k), func(ctx context.Context) error { return k.Run(ctx, listener) })
}
