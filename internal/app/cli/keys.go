package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// runOnNetwork has cmd open the network's folder, named by --dir, for run, which must not change it.
// It sees the swarm's newest set, but the folder may be read-only and keeps its own.
func runOnNetwork(cmd *cobra.Command, run func(network *admin.Network, args []string) error) *cobra.Command {
	return openNetwork(cmd, admin.Open, onNewestSet(cmd, run))
}

// listNetwork is [runOnNetwork] for a command that does not need the network's key.
func listNetwork(cmd *cobra.Command, run func(network *admin.Network, args []string) error) *cobra.Command {
	return openNetwork(cmd, admin.OpenToList, onNewestSet(cmd, run))
}

func onNewestSet(cmd *cobra.Command, run func(*admin.Network, []string) error) func(*admin.Network, []string) error {
	return func(network *admin.Network, args []string) error {
		network.CatchUp(cmd.Context())
		return run(network, args)
	}
}

func openNetwork(cmd *cobra.Command, open func(dir string) (*admin.Network, error), run func(*admin.Network, []string) error) *cobra.Command {
	dir := addDirFlag(cmd, "the network's `folder`, as init made it")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		network, err := open(*dir)
		if err != nil {
			return err
		}
		return run(network, args)
	}
	return cmd
}

// changeNetwork is [runOnNetwork] for a command that may write to the folder. That gets the swarm's newest set first.
func changeNetwork(cmd *cobra.Command, run func(network *admin.Network, args []string) error) *cobra.Command {
	return changeFolder(cmd, func(network *admin.Network, args []string) error {
		if had := network.SetNumber(); network.CatchUp(cmd.Context()) {
			if err := network.SaveCaughtUp(); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "This copy of the network's folder had set %d. It has taken set %d from the swarm, with these keepers:\n%s",
				had, network.SetNumber(), describeKeepers(network))
		}
		return run(network, args)
	})
}

// changeFolder is [changeNetwork] for a command that needs no swarm. It locks the folder
// before it reads it, or else one of two commands could undo the other.
func changeFolder(cmd *cobra.Command, run func(network *admin.Network, args []string) error) *cobra.Command {
	openAndRun := openNetwork(cmd, admin.Open, finishingChanges(cmd, run)).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if dir := cmd.Flag("dir").Value.String(); admin.Exists(dir) {
			unlock, err := config.Lock(dir)
			if err != nil {
				return err
			}
			defer unlock()
		}
		return openAndRun(cmd, args)
	}
	return cmd
}

// addTimeoutFlag adds --timeout, and returns what makes a context that ends with it.
func addTimeoutFlag(cmd *cobra.Command, usual time.Duration, usage string) func() (context.Context, context.CancelFunc) {
	timeout := unit.Duration(usual)
	cmd.Flags().Var(&timeout, "timeout", usage)
	return func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(cmd.Context(), time.Duration(timeout))
	}
}

// addOfflineFlag adds --offline to a command that signs a set, and returns the check that must pass first.
func addOfflineFlag(cmd *cobra.Command) func(*admin.Network) error {
	// --offline gains a way to sign a set while no keeper runs. It is off because an older copy of the folder can then
	// bring a removed keeper back. Turn it on when no keeper can be started, and this is the newest copy. The gain was
	// not measured. See journal/bugs/b222-old-folder-brings-a-keeper-back.md.
	offline := cmd.Flags().Bool("offline", false, "go on if no keeper answers; an older copy of the folder can then bring a removed keeper back")
	return func(network *admin.Network) error {
		if *offline {
			return network.CheckCurrent(cmd.Context())
		}
		return network.ConfirmCurrent(cmd.Context())
	}
}

func newKeeperAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --dir DIR ADDRESS",
		Short: "Make the folder of one more keeper",
		Long: `Make the folder of one more keeper. It takes its share of proofs, look-ups and
repairs as soon as it runs, but is no member: it has no vote on the catalog.`,
		Example: "  holdfast keeper add --dir network k4.example.org",
		Args:    cobra.ExactArgs(1),
	}
	checkCurrent := addOfflineFlag(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		i, cutOff := network.PendingAddition(args[0])
		if !cutOff {
			if err := checkCurrent(network); err != nil {
				return err
			} else if i, err = network.AddKeeper(args[0]); err != nil {
				return err
			}
		}
		// The new keeper has the set in its folder, so it will do if no other hears now.
		if err := announceOnce(cmd, network); err != nil {
			return err
		}
		line, earlier := keeperLineOf(network, i), ""
		if network.MembersChanged() { // by a command that was cut off
			earlier = describeChange(network)
		}
		return printChange(cmd, network, line, "Copy the folder to the keeper's machine, and run:\n  %v\n%s", line, earlier)
	})
}

func newOperator() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "operator",
		Short: "Issue, list and revoke the keys that may store files",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newOperatorAdd(), newOperatorNewKey(), newOperatorAccept(), newOperatorList(), newOperatorQuota(), newRevoke())
	return cmd
}

func newOperatorAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --dir DIR NAME",
		Short: "Make an operator's key, in a client config",
		Long: `Make an operator's key, in a client config, and print its ID and the config's path.

With --names-of the new key writes to an earlier one's names, which stay as they are for
their readers. Use it when a key is lost or stolen. The earlier key can go on writing to
them too, until it is revoked. Without --quota, the new key gets the quota that this
folder made the earlier one with.

With --public-key no key is made, and the file is a grant, which holds no secret. See
` + "`holdfast operator new-key`.",
		Example: "  holdfast operator add --dir network --quota 2TB explorer",
		Args:    cobra.ExactArgs(1),
	}
	var quota unit.Size
	cmd.Flags().Var(&quota, "quota", "the most that the operator may store, before redundancy; each file is rounded up, to a multiple of 25KiB with the default code (default no limit)")
	path := cmd.Flags().StringP("output", "o", "", "the `file` to write (default NAME.toml in the network's folder)")
	namesOf := cmd.Flags().String("names-of", "", "take over the names of this `operator`: its name, ID or config file, or the OWNER in LABEL~OWNER")
	publicKey := cmd.Flags().String("public-key", "", "admit the key with this `ID`, which its operator has made; the default file is then NAME.grant")
	return changeFolder(cmd, func(network *admin.Network, args []string) error {
		name := args[0]
		if name != filepath.Base(name) {
			return usagef("%q is a path: give a name, and the path after -o", name)
		}
		var owner *identity.ID
		if cmd.Flags().Changed("names-of") {
			key, id, err := resolveKey(network, *namesOf)
			if owner = new(network.OwnerOf(id)); err != nil {
				return err
			} else if id == (identity.ID{}) {
				return usagef("the config of %s has gone, so give --names-of the OWNER of its names", *namesOf)
			} else if !cmd.Flags().Changed("quota") {
				quota = unit.Size(network.QuotaOf(key))
			}
		}
		grant := identity.Grant{Name: name, Quota: int64(quota)}
		if cmd.Flags().Changed("public-key") {
			return admitKey(cmd, network, *publicKey, grant, cmp.Or(*path, network.GrantOf(name)), owner)
		}
		file := cmp.Or(*path, network.ConfigOf(name))
		id, err := network.AddSuccessor(grant, file, owner)
		if err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"id": id, "config": file}, "%v  %s\n", id, file)
	})
}

func newRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke --dir DIR KEY...",
		Short: "Have the running network distrust keys for good",
		Long: `Have the running network distrust keys for good. A KEY is an operator's name or
config file, or any node's ID. The files that an operator stored stay.`,
		Example: "  holdfast operator revoke --dir network explorer",
		Args:    cobra.MinimumNArgs(1),
	}
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	return runOnNetwork(cmd, func(network *admin.Network, keys []string) (err error) {
		ids := make([]identity.ID, len(keys))
		for i, key := range keys {
			var owner identity.ID
			if ids[i], owner, err = resolveKey(network, key); err != nil {
				return err
			}
			network.NoteOwner(ids[i], owner)
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Revoke(ctx, ids...); err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"revoked": ids}, "Revoked %s.\n", strings.Join(keys, ", "))
	})
}

// resolveKey also returns the owner of the names that the key writes to.
// That is zero for a name whose config has gone, unless the folder's record says.
func resolveKey(network *admin.Network, key string) (id, owner identity.ID, _ error) {
	if id, err := identity.ParseID(key); err == nil {
		return id, id, nil
	}
	if err := network.CheckUnambiguous(key); err != nil {
		return id, owner, err
	}
	for _, path := range []string{network.ConfigOf(key), key} {
		client, err := config.LoadClient(path)
		if err == nil && client.Self.Role() == identity.Operator && client.Network == network.Invitation().Network {
			if client.Succession != nil {
				return client.Self.ID(), client.Succession.Owner, nil
			}
			return client.Self.ID(), client.Self.ID(), nil
		}
	}
	if id, ok := network.OperatorNamed(key); ok && network.KnowsOwnerOf(id) {
		return id, network.OwnerOf(id), nil
	} else if ok {
		return id, identity.ID{}, nil
	}
	return id, owner, usagef("%q is neither an ID, nor the name or config of one of this network's operators", key)
}
