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
operator's config, a reader's config and two invitations for hosts.

A host that joins with invitation.txt is invited, so keep that file private. One that
joins with guest-invitation.txt is a guest, and that file may be published. Guests get
only half of the seats that a file can spare: 8 of 24.

With --open, guests may take any seat.
%[2]s
A keeper's address is a name or an IP, and a port (%[1]d if there is none). The
first 1, 3 or 5 keepers are members: they hold the catalog, and also take the two
ports after their own, which only other keepers need to reach.`, config.KeeperPort, openLimits),
		Example: "  holdfast init --dir network k1.example.org k2.example.org k3.example.org",
		Args:    cobra.MinimumNArgs(1),
	}
	dir, settings := addDirFlag(cmd, "the `folder` to make"), config.DefaultSettings
	members := cmd.Flags().Int("members", 0, "keepers that hold the catalog: 1, 3 or 5 (default: as many as can)")
	addSettingsFlags(cmd.Flags(), &settings)
	open, terms := addOpenFlag(cmd), admin.UsualTerms
	addTermsFlag(cmd, &terms)

	cmd.RunE = func(cmd *cobra.Command, addrs []string) error {
		initNetwork := admin.Init
		if *open {
			initNetwork = admin.InitOpen
		}
		warnOfSums(cmd, settings.Proofs)
		network, err := initNetwork(*dir, settings, addrs, *members, terms...)
		if err != nil {
			return err
		}
		if *open {
			fmt.Fprint(cmd.ErrOrStderr(), openLimits)
		}
		if chosen, err := settings.Network(); err == nil && !wantsJSON(cmd) {
			explainDeadline(cmd.OutOrStdout(), chosen)
		}
		return printNetwork(cmd, *dir, network)
	}
	return cmd
}

// openLimits is what an admin accepts by opening a network.
const openLimits = `An open network can lose files in three ways that a closed one cannot:
  - Keys are free. Someone who runs enough hosts, on enough addresses, can come to hold
    most of a file's slots, and then delete them (B44).
  - Whoever steals one keeper's key can move every slot of a file to hosts of their own (B48).
  - If the catalog is lost and a keeper's key is revoked, files that only that key had
    signed for are no longer repaired (B250).
docs/guarantees.md explains each.
To close it later, run ` + "`holdfast invitation hosts --close`.\n"

func addOpenFlag(cmd *cobra.Command) *bool {
	// --open lets guests hold all of the bytes, and not only a third. It is off because of openLimits. Turn it on only if
	// every machine that can reach the keepers is trusted, or too few hosts can be invited. See journal/invited-seats.md.
	return cmd.Flags().Bool("open", false, "let guests take any seat, so that strangers or one stolen keeper's key can destroy files")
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
		Invitation string       `json:"invitation"` // its file, so that the secret reaches no log
		Guest      string       `json:"guest_invitation"`
		Config     string       `json:"config"`
		Reader     string       `json:"reader"`
	}{invitation.Network.ID().String(), network.RecoveryKeyFile(), nil, network.InvitationFile(), invitation.Encode(), network.OperatorConfig(), network.ReaderConfig()}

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
Volunteers whom you trust join with this file. Keep it private:
  holdfast host --dir DIR --join %s

Anyone else joins as a guest with this, which is no secret, and is also in %[9]s:
  holdfast host --dir DIR --join %[8]s

Once the keepers run and hosts have joined, run this once. Names do not work until then:
  holdfast end-wait --dir %[10]s

Store with %[5]s, or give out %s, which can only fetch:
  holdfast put --config %[5]s FILE
`, invitation.Network.Short(), config.KeyFile(dir), &commands, line.Invitation, line.Config, line.Reader, line.Recovery, line.Guest, network.GuestInvitationFile(), dir)
}
