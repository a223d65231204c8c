package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

func newOperatorList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list --dir DIR",
		Short: "List the operators, and what each has stored",
		Long: `List the operators, and what each has stored as its quota counts it. The counts
outlast a lost catalog, as hosts keep them too. A key that another copy of the
network's folder issued has no name here, and the quota in it is not known.`,
		Example: "  holdfast operator list --dir network",
		Args:    cobra.NoArgs,
	}
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	return listNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		operators, err := network.Operators(ctx)
		if err != nil {
			return err
		}
		return printTable(cmd, "NAME\tUSED\tQUOTA\tID", operators, func(o admin.Operator) string {
			return fmt.Sprintf("%s\t%s\t%s\t%v", cmp.Or(o.Name, "?"), describeUse(o), describeQuota(o), o.ID)
		})
	})
}

func describeUse(o admin.Operator) string {
	used := humanize.Bytes(uint64(o.Used))
	switch today := humanize.Bytes(uint64(o.Today)); {
	case o.Today == 0:
		return used
	case o.Allowance == 0:
		return fmt.Sprintf("%s, and %s with a term today", used, today)
	default:
		return fmt.Sprintf("%s, and %s of %v with a term today", used, today, unit.Size(o.Allowance))
	}
}

func describeQuota(o admin.Operator) string {
	switch {
	case o.Revoked:
		return "revoked"
	case o.Quota > 0:
		return unit.Size(o.Quota).String()
	case o.Name == "":
		return "?"
	}
	return "no limit"
}

func newOperatorQuota() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "quota --dir DIR [--temporary] OPERATOR SIZE",
		Short: "Raise or lower an operator's quota",
		Long: `Raise or lower an operator's quota. It takes effect at once, and the operator keeps
its config. OPERATOR is a name, a config file or an ID, and SIZE is "none" for no limit.
If the keepers lose their catalog, they get the quota back from the hosts.

Files that have a term do not count against the quota. They have an allowance for each
day, which is a thirtieth of the quota until --temporary sets another.`,
		Example: "  holdfast operator quota --dir network explorer 5TB",
		Args:    cobra.ExactArgs(2),
	}
	withTimeout := addTimeoutFlag(cmd, 30*time.Second, "how long to try for")
	temporary := cmd.Flags().Bool("temporary", false, "set how much the operator may store with a term in a day")
	return runOnNetwork(cmd, func(network *admin.Network, args []string) error {
		var quota unit.Size
		set, limit := network.SetQuota, "quota"
		if *temporary {
			set, limit = network.SetAllowance, "allowance"
		}
		if args[1] != "none" {
			if err := quota.Set(args[1]); err != nil {
				return usagef("%v", err)
			} else if quota == 0 {
				return usagef(`give "none" for no limit, or revoke the key to stop its stores`)
			}
		}
		id, _, err := resolveKey(network, args[0])
		if err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		operators, err := network.Operators(ctx)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(operators, func(o admin.Operator) bool { return o.ID == id && !o.Revoked }) {
			return usagef("%v is revoked, or is no operator that `holdfast operator list` knows", id)
		} else if err := set(ctx, id, int64(quota)); err != nil {
			return err
		}
		return printResult(cmd, map[string]any{"id": id, limit: int64(quota)}, "%s has the %s %s\n", args[0], limit, args[1])
	})
}
