package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

func newInit() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --dir DIR KEEPER-ADDRESS...",
		Short: "Make a network",
		Long: fmt.Sprintf(`Make a network: its key, a recovery key, a folder for each keeper, a first
operator's config, a reader's config and an invitation for hosts.

A keeper's address is a name or an IP, and a port (%d if there is none). The
first 1, 3 or 5 keepers are members: they hold the catalog, and also take the two
ports after their own, which only other keepers need to reach.`, config.KeeperPort),
		Example: "  holdfast init --dir network k1.example.org k2.example.org k3.example.org",
		Args:    cobra.MinimumNArgs(1),
	}
	dir, settings := addDirFlag(cmd, "the `folder` to make"), config.DefaultSettings
	members := cmd.Flags().Int("members", 0, "keepers that hold the catalog: 1, 3 or 5 (default: as many as can)")
	addSettingsFlags(cmd.Flags(), &settings)

	cmd.RunE = func(cmd *cobra.Command, addrs []string) error {
		network, err := admin.Init(*dir, settings, addrs, *members)
		if err != nil {
			return err
		}
		return printNetwork(cmd, *dir, network)
	}
	return cmd
}

// keeperLine says where a keeper's folder is, and where it belongs.
type keeperLine struct {
	ID     identity.ID `json:"id"`
	Addr   string      `json:"addr"`
	Dir    string      `json:"dir"`
	Member bool        `json:"member"`
}

func keeperLineOf(network *admin.Network, i int) keeperLine {
	peer := network.Invitation().Keepers[i]
	return keeperLine{ID: peer.ID, Addr: peer.Addr, Dir: network.KeeperDir(i), Member: i < network.Members()}
}

func (k keeperLine) String() string {
	return fmt.Sprintf("holdfast keeper --dir %s    # on %s", k.Dir, k.Addr)
}

func printNetwork(cmd *cobra.Command, dir string, network *admin.Network) error {
	invitation := network.Invitation()
	line := struct {
		Network    string       `json:"network"`
		Recovery   string       `json:"recovery_key"`
		Keepers    []keeperLine `json:"keepers"`
		Invitation string       `json:"invitation"`
		Config     string       `json:"config"`
		Reader     string       `json:"reader"`
	}{invitation.Network.ID().String(), network.RecoveryKeyFile(), nil, invitation.Encode(), network.OperatorConfig(), network.ReaderConfig()}

	var commands strings.Builder
	for i := range invitation.Keepers {
		line.Keepers = append(line.Keepers, keeperLineOf(network, i))
		fmt.Fprintf(&commands, "  %v\n", line.Keepers[i])
	}
	return printResult(cmd, line, `Made network %s. Keep %s safe: it certifies keepers and operators.

Move %[7]s to an offline place, apart from that key, and leave no copy here.
No node needs it. It is reserved for replacing that key if it is ever lost or stolen,
and cannot be made again.

Copy each keeper's folder to its machine, and run:
%[3]s
Volunteers join with this, which is no secret:
  holdfast host --dir DIR --join %s

Store with %s, or give out %s, which can only fetch:
  holdfast put --config %[5]s FILE
`, invitation.Network.Short(), config.KeyFile(dir), &commands, line.Invitation, line.Config, line.Reader, line.Recovery)
}
