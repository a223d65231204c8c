package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// purgesAtOnce is how many shelves are purged at a time.
const purgesAtOnce = 16

// PlanPurge asks every working keeper what only a purge can free, in some groups or
// else in all. It saves the answer for [Network.Purge], and frees nothing.
func (n *Network) PlanPurge(ctx context.Context, groups []group.ID) (plan api.Purgeable, _ error) {
	if err := n.forgetPlan(); err != nil {
		return plan, err
	}
	client := rpc.NewClient(n.self, rpc.ClientOptions{})
	defer client.Close()
	err := n.retryOrder(ctx, "the keepers cannot say what to purge", func(keepers *api.Keepers) error {
		welcome, err := api.Ask(ctx, keepers, api.Hello, rpc.None{})
		if plan = (api.Purgeable{}); err != nil {
			return err
		} else if len(welcome.Keepers) == 0 {
			return rpc.Errorf(rpc.Unavailable, "no keeper is working")
		}
		for _, keeper := range welcome.Keepers {
			part, err := api.ListPurgeable.Do(ctx, client, keeper, groups)
			if rpc.CodeOf(err) == rpc.Conflict {
				return err
			} else if err != nil {
				return rpc.Errorf(rpc.Unavailable, "keeper %v: %v", keeper, err)
			}
			plan.Items, plan.Omitted = append(plan.Items, part.Items...), plan.Omitted+part.Omitted
		}
		return nil
	})
	if err != nil {
		return plan, err
	} else if slices.ContainsFunc(plan.Items, func(p api.Purge) bool { return p.Slots.Validate() != nil }) {
		return plan, errors.New("a keeper named slots that could not be on one shelf")
	}
	slices.SortFunc(plan.Items, func(a, b api.Purge) int { return a.Label.Shelf.Compare(b.Label.Shelf) })
	return plan, config.WriteFile(n.planFile(), codec.MustMarshal(savedPlan{Purges: plan.Items}))
}

// Purge signs and sends exactly what [Network.PlanPurge] last returned, so that no
// keeper can add to what the admin has seen. It returns each item with its error.
func (n *Network) Purge(ctx context.Context) (items []api.Purge, errs []error, _ error) {
	saved, err := n.loadPlan(false)
	if err != nil {
		return nil, nil, err
	}
	items = saved.Purges
	anyAnswers(ctx, n, api.Hello, n.Invitation().Keepers...) // Each order is sent once, and all would fail while the keepers restart.
	client := rpc.NewClient(n.self, rpc.ClientOptions{})
	defer client.Close()
	keepers, errs := api.NewKeepers(client, n.Invitation().Keepers), make([]error, len(items))
	var calls errgroup.Group
	calls.SetLimit(purgesAtOnce)
	for i, item := range items {
		calls.Go(func() error {
			errs[i] = n.sendPurge(ctx, client, keepers, item)
			return nil
		})
	}
	return items, errs, errors.Join(calls.Wait(), os.Remove(n.planFile()))
}

// sendPurge begins with the host's own keeper, whose counts then show it at once.
func (n *Network) sendPurge(ctx context.Context, client *rpc.Client, keepers *api.Keepers, item api.Purge) error {
	_, err := keepers.Welcome(ctx)
	for _, keeper := range keepers.Ranked(item.Label.Host[:]) {
		_, err = api.OrderPurge.Do(ctx, client, keeper, identity.Sign(n.self, item))
		if code := rpc.CodeOf(err); code != rpc.Failed && code != rpc.Unavailable {
			break
		}
	}
	return err
}

// PlanStrike asks a keeper which listed files the hosts do not have.
// It saves the answer for [Network.Strike], and changes nothing.
func (n *Network) PlanStrike(ctx context.Context, req api.AbsentRequest) (plan api.Absent, _ error) {
	if err := n.forgetPlan(); err != nil {
		return plan, err
	}
	err := n.retryOrder(ctx, "the keepers cannot say which files are absent", func(keepers *api.Keepers) (err error) {
		plan, err = api.Ask(ctx, keepers, api.ListAbsent, req)
		return err
	})
	if err != nil {
		return plan, err
	}
	for i := range plan.Items {
		plan.Items[i].Junk = req.Junk // This is the admin's word, whatever the keeper put there.
	}
	return plan, config.WriteFile(n.planFile(), codec.MustMarshal(savedPlan{Absent: true, Strikes: plan.Items}))
}

// Strike signs and sends exactly what [Network.PlanStrike] last returned. It returns each item with its error.
func (n *Network) Strike(ctx context.Context) (items []api.Strike, errs []error, _ error) {
	saved, err := n.loadPlan(true)
	if err != nil {
		return nil, nil, err
	}
	for _, item := range saved.Strikes {
		errs = append(errs, n.retryOrder(ctx, "the files may still be listed", func(keepers *api.Keepers) error {
			_, err := api.Ask(ctx, keepers, api.OrderStrike, identity.Sign(n.self, item))
			return err
		}))
	}
	return saved.Strikes, errs, n.forgetPlan()
}

// savedPlan is what the admin was last shown.
type savedPlan struct {
	Absent  bool         `cbor:"1,keyasint"`
	Purges  []api.Purge  `cbor:"2,keyasint"`
	Strikes []api.Strike `cbor:"3,keyasint"`
}

func (n *Network) loadPlan(absent bool) (plan savedPlan, _ error) {
	saved, err := os.ReadFile(n.planFile())
	if errors.Is(err, fs.ErrNotExist) {
		return plan, usagef("nothing has been shown yet: run this without --yes first")
	} else if err != nil {
		return plan, err
	} else if err := codec.Unmarshal(saved, &plan); err != nil {
		return plan, fmt.Errorf("%s: %w", n.planFile(), err)
	} else if plan.Absent != absent {
		return plan, usagef("that is not what was last shown: give --absent in both runs, or in neither")
	}
	return plan, nil
}

func (n *Network) forgetPlan() error {
	if err := os.Remove(n.planFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (n *Network) planFile() string { return filepath.Join(n.dir, "purge-plan") }
