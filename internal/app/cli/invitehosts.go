package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func newInvitationHosts() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "hosts --dir DIR [--close] [--yes] [HOST-ID...]",
		Short: "Invite the hosts that the network has now, and close it if it is open",
		Long: `Invite the guests that the network has now, or only those named. Their owners need do
nothing: each running host is sent a voucher, and saves it beside its key.

Without --yes this only shows the hosts, and what would follow. With it, it invites exactly
those that it last showed. Run it with --yes again for hosts that were away. The list is the
keepers' word, so read it, and never invite while you suspect a keeper.

With --close, an open network then keeps most seats for invited hosts. An invitation.txt
that was made before invitations could be private goes on working, and makes guests.`,
		Example: `  holdfast invitation hosts --dir network --close
  holdfast invitation hosts --dir network --close --yes`,
	}
	var req admin.InviteRequest
	cmd.Flags().StringVar(&req.Name, "name", "existing", "the private `invitation` that they count under; it is made if need be")
	// --close stops guests from taking a file with them. It is off because new hosts then need a private invitation to take
	// most seats. Turn it on in every open network that strangers can join. The gain was not measured. See journal/invited-seats.md.
	cmd.Flags().BoolVar(&req.Close, "close", false, "then keep most seats for invited hosts")
	// --yes invites the hosts that the last run showed. It is off so that the admin sees whom it would trust. Turn it on after
	// reading that run. The gain was not measured. See journal/invited-seats.md.
	yes := cmd.Flags().Bool("yes", false, "do what the last run showed")
	withTimeout := addTimeoutFlag(cmd, 30*time.Minute, "how long to try for")
	return changeNetwork(cmd, func(network *admin.Network, args []string) error {
		for _, arg := range args {
			id, err := identity.ParseID(arg)
			if err != nil {
				return usagef("%v", err)
			}
			req.Only = append(req.Only, id)
		}
		ctx, cancel := withTimeout()
		defer cancel()
		if err := network.RequireCurrent(ctx); err != nil {
			return err
		} else if *yes {
			return inviteHosts(ctx, cmd, network, req)
		}
		return showInviting(ctx, cmd, network, req)
	})
}

func showInviting(ctx context.Context, cmd *cobra.Command, network *admin.Network, req admin.InviteRequest) error {
	guests, census, err := network.PlanInviting(ctx, req)
	if err != nil {
		return err
	}
	for _, h := range guests {
		if err := printResult(cmd, h, "%v  %q  region %q  %s  %d shelves\n", h.ID, h.Addr, h.Region, h.Standing, h.Shelves); err != nil {
			return err
		}
	}
	out := cmd.ErrOrStderr()
	fmt.Fprintf(out, "These %d guests would be invited, under the private invitation %s, whose file is %s.\n", len(guests), req.Name, network.InvitationFileOf(req.Name))
	if req.Close && !network.Closed() {
		fmt.Fprintln(out, "The network would be closed. A new host would be a guest unless it joined with a private invitation.")
	}
	fmt.Fprintf(out, "%sNothing has changed. To do exactly this, run the command again with --yes.\n", describeCensus(census))
	return nil
}

// invitedLine is the outcome for one guest.
type invitedLine struct {
	ID      identity.ID `json:"id"`
	Invited bool        `json:"invited"`
	*failure
}

func inviteHosts(ctx context.Context, cmd *cobra.Command, network *admin.Network, req admin.InviteRequest) error {
	guests, failed, err := network.InviteHosts(ctx, req)
	for _, id := range guests {
		line, outcome := invitedLine{ID: id, Invited: failed[id] == nil}, "invited"
		if !line.Invited {
			line.failure, outcome = &failure{Code: rpc.Unavailable, Error: failed[id].Error()}, fmt.Sprintf("still a guest (%v)", failed[id])
		}
		err = cmp.Or(err, printResult(cmd, line, "%v  %s\n", id, outcome))
	}
	if err != nil {
		return err
	}
	if req.Close {
		if err := network.Announce(ctx); err != nil {
			return fmt.Errorf("the folder has closed the network, but the swarm may still be open: run this again: %w", err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "The network is closed. Give %s only to people you trust, and %s to anyone.\n", network.InvitationFileOf(req.Name), network.GuestInvitationFile())
	}
	if len(failed) > 0 {
		return itemized{rpc.Errorf(rpc.Unavailable, "%d of %d hosts are still guests: run this again once they are back", len(failed), len(guests))}
	}
	return nil
}
