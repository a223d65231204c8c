package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

func newInvitation() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invitation",
		Short: "Make and revoke the invitations that let hosts take most seats",
		Long: `Make and revoke private invitations.

A host that joins with a private invitation is invited. Any other is a guest. Unless
the network is open, guests get only half of the seats that a file can spare: 8 of 24.
So no number of guests can take a file with them when they leave.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(newInvitationAdd(), newInvitationList(), newInvitationSides(), newInvitationRevoke(), newInvitationHosts(), newInvitationRefresh())
	return cmd
}

func newInvitationAdd() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add --dir DIR NAME",
		Short: "Make one more private invitation",
		Long: `Make one more private invitation, and print its ID and its file. The keepers need not be told.

Whoever has the file can add any number of invited hosts, so give each organisation its own.
One of them can take a file unless there are sides, so a third needs those or --no-sides:
see ` + "`holdfast invitation sides`" + `. A new invitation is on the first side.`,
		Example: "  holdfast invitation add --dir network university",
		Args:    cobra.ExactArgs(1),
	}
	// --no-sides lets a network make its invitations before their hosts have joined. It is off because whoever has one can then
	// destroy files, until sides are signed. See journal/signed-sides.md.
	noSides := cmd.Flags().Bool("no-sides", false, "go on without sides, though this may be the third invitation")
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		if err := network.CheckCurrent(cmd.Context()); err != nil { // An old copy would make one that has been revoked.
			return err
		}
		if *noSides {
			if err := network.AcceptNoSides(); err != nil {
				return err
			}
		}
		v, err := network.AddInvitation(args[0], network.HostsIfRunning(cmd.Context())...)
		if err != nil {
			return err
		}
		if unrevoked := slices.DeleteFunc(slices.Clone(network.Invitations()), network.IsRevoked); len(unrevoked) >= 3 && network.SilentOnSides() {
			fmt.Fprintln(cmd.ErrOrStderr(), "Once three invitations have had hosts, stores wait until you sign sides, or their absence: see `holdfast invitation sides`.")
		} else if len(network.Sides()) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "It is on side %v. `holdfast invitation sides` changes that.\n", network.SideOf(v.ID))
		}
		file := network.InvitationFileOf(v.Name)
		return printResult(cmd, map[string]any{"name": v.Name, "id": v.ID, "file": file}, "%v  %s\n", v.ID, file)
	})
}

// invitationLine is one invitation in a list.
type invitationLine struct {
	Name    string                `json:"name,omitempty"`
	ID      identity.InvitationID `json:"id,omitempty"`
	State   string                `json:"state"` // private, revoked, or guest for the one that may be published
	File    string                `json:"file,omitempty"`
	Hosts   *int                  `json:"hosts"` // nil if no keeper has said
	Shelves *int                  `json:"shelves"`
}

func newInvitationList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list --dir DIR",
		Short: "List the invitations, and the hosts and shelves of each",
		Long: `List the invitations, and the hosts and shelves of each. The hosts of a revoked one
count as guests. If no keeper answers, the list has no counts, and the command fails.`,
		Example: "  holdfast invitation list --dir network",
		Args:    cobra.NoArgs,
	}
	withTimeout := addTimeoutFlag(cmd, 10*time.Second, "how long to wait for a keeper")
	return listNetwork(cmd, func(network *admin.Network, _ []string) error {
		ctx, cancel := withTimeout()
		defer cancel()
		hosts, unknown := network.Hosts(ctx)
		if err := network.CheckCurrent(ctx); err != nil { // An old copy would call a revoked invitation private, or a closed network open.
			return err
		}
		lines := invitationLines(network, hosts)
		for i, line := range lines {
			if count, shelves := admin.CountHostsOf(line.ID, hosts); unknown == nil {
				lines[i].Hosts, lines[i].Shelves = &count, &shelves
			}
		}
		noteIfOpen(cmd, network)
		return cmp.Or(printInvitations(cmd, lines), unknown)
	})
}

func noteIfOpen(cmd *cobra.Command, network *admin.Network) {
	if !network.Closed() {
		fmt.Fprintln(cmd.ErrOrStderr(), "The network is open, so guests may take any seat. `holdfast invitation hosts --close` changes that.")
	}
}

// invitationLines lists the folder's invitations, then those that only another copy of it knows, and last the guests'.
func invitationLines(network *admin.Network, hosts []api.HostReport) (lines []invitationLine) {
	for _, v := range network.Invitations() {
		line := invitationLine{Name: v.Name, ID: v.ID, State: "revoked"}
		if !network.IsRevoked(v) {
			line.State, line.File = "private", network.InvitationFileOf(v.Name)
		}
		lines = append(lines, line)
	}
	for _, h := range hosts {
		if h.InvitationID != 0 && !slices.ContainsFunc(lines, func(l invitationLine) bool { return l.ID == h.InvitationID }) {
			lines = append(lines, invitationLine{Name: h.Invitation, ID: h.InvitationID, State: "private"})
		}
	}
	return append(lines, invitationLine{State: "guest", File: network.GuestInvitationFile()})
}

func printInvitations(cmd *cobra.Command, lines []invitationLine) error {
	return printTable(cmd, "NAME\tSTATE\tHOSTS\tSHELVES\tFILE", lines, func(line invitationLine) string {
		counts := "?\t?"
		if line.Hosts != nil {
			counts = fmt.Sprintf("%d\t%d", *line.Hosts, *line.Shelves)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s", cmp.Or(line.Name, "-"), line.State, counts, cmp.Or(line.File, "-"))
	})
}

// revocationLine is the outcome of `invitation revoke`.
type revocationLine struct {
	admin.PrivateInvitation
	Revoked           bool `json:"revoked"`
	*admin.Revocation      // nil if no keeper was asked
}

func newInvitationRevoke() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke --dir DIR NAME",
		Short: "Make the hosts of an invitation guests",
		Long: `Make the hosts of an invitation guests, for good. The one in invitation.txt is named
"` + admin.FirstInvitation + `". No file is lost: the hosts keep serving, and each shelf that they have in an
invited seat stays until an invited host has taken it over.

The command first shows what would follow. If stores would stop, it changes nothing
unless it is given --yes.

A host becomes invited again when it is started with --join and another private
invitation, or by ` + "`holdfast invitation hosts`.",
		Example: "  holdfast invitation revoke --dir network university",
		Args:    cobra.ExactArgs(1),
	}
	// --yes ends a leak at once, even if too few invited hosts are left. It is off because stores then stop. Turn it on when
	// the leak matters more than the stores. The gain was not measured. See journal/invited-seats.md.
	yes := cmd.Flags().Bool("yes", false, "revoke even if stores would stop")
	// --dry-run shows a revocation that would otherwise be made at once. It is off because the invitation then stays good.
	// Turn it on to see how many shelves would move. The gain was not measured. See journal/invited-seats.md.
	dryRun := cmd.Flags().Bool("dry-run", false, "only show what would follow")
	cmd.MarkFlagsMutuallyExclusive("yes", "dry-run")
	checkCurrent, withTimeout := addOfflineFlag(cmd), addAnnounceTimeout(cmd)
	return changeNetwork(cmd, func(network *admin.Network, args []string) (err error) {
		var line revocationLine
		if line.PrivateInvitation, err = network.InvitationToRevoke(args[0]); err != nil {
			return err
		} else if err := checkCurrent(network); err != nil {
			return err
		}
		if !slices.Contains(network.Invitations(), line.PrivateInvitation) {
			fmt.Fprintf(cmd.ErrOrStderr(), "This folder has revoked %s already. This is for any that another copy of the folder has since made under that name.\n", line.Name)
		}
		// An invitation that the folder has revoked already is only announced again.
		if line.Revoked = network.IsRevoked(line.PrivateInvitation); !line.Revoked {
			ctx, cancel := withTimeout()
			defer cancel()
			if hosts, err := network.Hosts(ctx); err == nil {
				line.Revocation = new(network.PlanRevocation(ctx, line.PrivateInvitation, hosts))
				fmt.Fprintf(cmd.ErrOrStderr(), "Revoking %s makes guests of its %d hosts, which hold %d shelves. No file is lost.\n%s",
					line.Name, line.Hosts, line.Shelves, describeCensus(line.Census))
			} else if !*yes {
				return fmt.Errorf("nothing has changed, since nothing shows what would stop; --yes revokes all the same: %w", err)
			}
		}
		if *dryRun {
			return printResult(cmd, line, "Nothing has changed.\n")
		} else if !*yes && line.Revocation != nil && line.Hosts > 0 && len(line.Stops) > 0 {
			return usagef("nothing has changed. %s Invite more hosts first, or give --yes", line.Stops[0])
		}
		if err := network.RevokeInvitation(line.PrivateInvitation); err != nil {
			return err
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.Announce(ctx); errors.Is(err, admin.ErrNotAnnounced) {
			return fmt.Errorf("the folder has revoked %s, but its hosts may still count as invited: run this again: %w", line.Name, err)
		} else if err != nil {
			return err
		} else if err := network.EndRevocation(); err != nil {
			return err
		}
		line.Revoked = true
		return printResult(cmd, line, "Revoked invitation %s.\n", line.Name)
	})
}

// describeCensus says how the swarm would stand after a change, and what would stop.
func describeCensus(c admin.Census) string {
	text := fmt.Sprintf("The swarm would have %d invited hosts and %d guests that can take seats.\n", c.Invited, c.Guests)
	if c.InvitedSeats == 0 {
		return text + "The network is open, so guests may take any seat. Nothing would stop.\n"
	}
	text += fmt.Sprintf("Of each file's %d seats, %d would be for invited hosts, which need the room for them. Shelves that guests have in those seats would move.\n", c.Seats, c.InvitedSeats)
	return text + cmp.Or(strings.Join(c.Stops, "\n"), "Nothing would stop.") + "\n"
}
