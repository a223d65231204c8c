package admin

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// AddOperator makes an operator's key, and writes its config to a new file.
// The keepers need not be told.
func (n *Network) AddOperator(grant identity.Grant, path string) (identity.ID, error) {
	return n.AddSuccessor(grant, path, nil)
}

// AddSuccessor is [Network.AddOperator] for a key that takes over an owner's names, unless that is nil.
func (n *Network) AddSuccessor(grant identity.Grant, path string, owner *identity.ID) (identity.ID, error) {
	if cfg, cutOff := n.unrecordedKey(grant, path, owner); cutOff {
		n.record.noteOperator(cfg)
		return cfg.Self.ID(), n.saveRecord()
	} else if _, err := os.Lstat(path); err == nil {
		return identity.ID{}, usagef("%s exists already: choose another name", path)
	} else if !utf8.ValidString(grant.Name) {
		return identity.ID{}, usagef("the name %q is not UTF-8", grant.Name)
	}
	cfg := n.issueOperator(grant)
	if owner != nil {
		cfg.Succession = new(identity.PassNames(n.self, *owner, cfg.Self.ID()))
	}
	n.record.Adding = cfg.Self.ID().String()
	if err := n.saveRecord(); err != nil {
		return identity.ID{}, err
	} else if err := cfg.Save(path); err != nil {
		return identity.ID{}, err
	}
	n.record.noteOperator(cfg)
	return cfg.Self.ID(), n.saveRecord()
}

// unrecordedKey returns a config, if the same call wrote it and was cut off before it had saved the record.
func (n *Network) unrecordedKey(grant identity.Grant, path string, owner *identity.ID) (config.Client, bool) {
	cfg, err := config.LoadClient(path)
	if err != nil || cfg.Self.ID().String() != n.record.Adding || cfg.Self.Grant() != grant {
		return cfg, false
	}
	return cfg, owner == nil && cfg.Succession == nil || owner != nil && cfg.Succession != nil && cfg.Succession.Owner == *owner
}

func (r *record) noteOperator(cfg config.Client) {
	r.Adding, r.Operators = "", append(r.Operators, operatorOf(cfg))
}

func (n *Network) issueOperator(grant identity.Grant) config.Client {
	return config.Client{Self: n.self.Issue(identity.Operator, grant), Invitation: n.Invitation()}
}

// Revoke has the running network distrust some keys for good. It tries until
// the catalog and some hosts have written that down, or ctx ends.
func (n *Network) Revoke(ctx context.Context, ids ...identity.ID) error {
	if slices.Contains(ids, n.self.ID()) {
		return usagef("the network's own key cannot be revoked")
	}
	if err := checkNoKeepers(ids, n.currentSet()); err != nil {
		return err
	}
	err := n.retryOrder(ctx, "the keys may not be revoked yet", func(keepers *api.Keepers) error {
		// Another copy of the folder may have added a keeper.
		s := n.askForSet(ctx, 1)
		if !s.hasSet() {
			return api.ErrNoKeeper
		} else if err := checkNoKeepers(ids, s.newest.Set()); err != nil && n.isForeign(s.newest) {
			return err
		}
		for _, id := range n.possibleKeepers(ctx, keepers, ids, n.isForeign(s.newest)) {
			if _, err := api.Ask(ctx, keepers, api.CheckRevocable, id); err != nil {
				return err
			}
		}
		return n.extendRevocations(ctx, keepers, ids, nil)
	})
	if err != nil {
		return err
	}
	return n.retryOrder(ctx, "the keys are revoked, but readers cannot tell yet which versions of their names came before that", func(keepers *api.Keepers) error {
		return n.signCheckpoints(ctx, keepers, ids)
	})
}

func checkNoKeepers(ids []identity.ID, set identity.Set) error {
	if at := slices.IndexFunc(ids, func(id identity.ID) bool { return slices.Contains(set.Keepers, id) }); at >= 0 {
		return usagef("%v is one of the network's keepers, and revoking it would void all that it has signed: first run `holdfast keeper remove`, and see the runbook", ids[at])
	}
	return nil
}

// possibleKeepers returns those of some keys that may have been keepers'. If another copy of the folder
// has signed sets, that is every key that is known neither as an operator's nor as a host's.
func (n *Network) possibleKeepers(ctx context.Context, keepers *api.Keepers, ids []identity.ID, outdated bool) []identity.ID {
	knowsAllSets, others := !outdated && n.record.Overruled == 0, map[identity.ID]bool{}
	if !knowsAllSets {
		for id := range n.issued() {
			others[id] = true
		}
		operators, _ := api.Ask(ctx, keepers, api.ListOperators, rpc.None{}) // Without an answer, more keys are checked.
		for _, o := range operators {
			others[o.ID] = true
		}
		report, _ := api.Ask(ctx, keepers, api.Status, rpc.None{})
		for _, h := range report.Hosts {
			others[h.ID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id identity.ID) bool { return !n.wasKeeper(id) && (knowsAllSets || others[id]) })
}

func (n *Network) wasKeeper(id identity.ID) bool {
	return slices.ContainsFunc(n.record.Sets, func(signed identity.SignedSet) bool {
		set, _ := signed.Open(n.self.Network())
		return slices.Contains(set.Keepers, id)
	})
}

// retryOrder gives the keepers an order in the network's name, again while they are
// unavailable. If ctx ends first, doubt says what that leaves unknown.
func (n *Network) retryOrder(ctx context.Context, doubt string, order func(*api.Keepers) error) error {
	client := rpc.NewClient(n.self, rpc.ClientOptions{})
	defer client.Close()
	keepers := api.NewKeepers(client, n.Invitation().Keepers)
	for {
		err := order(keepers)
		if rpc.CodeOf(err) != rpc.Unavailable {
			return err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", rpc.Errorf(rpc.Unavailable, "%s: run this again", doubt), err)
		}
	}
}

// extendRevocations signs the keepers' lists as one, with ids and heads added, so that
// nodes need keep no other.
func (n *Network) extendRevocations(ctx context.Context, keepers *api.Keepers, ids []identity.ID, heads []identity.Checkpoint) error {
	lists, err := api.Ask(ctx, keepers, api.Revoked, rpc.None{})
	if err != nil {
		return err
	}
	for _, signed := range lists {
		old, err := signed.Open(n.self.Trust())
		if err != nil {
			return err
		}
		ids = slices.Concat(old.Keys, ids)
	}
	var list identity.Revocations
	for _, id := range ids {
		if !slices.Contains(list.Keys, id) {
			list.Keys = append(list.Keys, id)
		}
	}
	for _, p := range append(lists.Checkpoints(), heads...) {
		if len(list.Checkpoints) < identity.MaxCheckpoints && !slices.Contains(list.Checkpoints, p) {
			list.Checkpoints = append(list.Checkpoints, p)
		}
	}
	// Even if that adds nothing: an earlier try may not have reached the hosts.
	_, err = api.Ask(ctx, keepers, api.Revoke, identity.Sign(n.self, list))
	return err
}

// CheckUnambiguous fails if this folder has issued several keys under a name.
func (n *Network) CheckUnambiguous(name string) error {
	var ids []identity.ID
	for _, operator := range n.record.Operators {
		if operator.Name == name {
			ids = append(ids, operator.ID)
		}
	}
	if len(ids) > 1 {
		return usagef("%d keys are named %q, so give the ID or config file of the one that you mean. Oldest first, they are %v", len(ids), name, ids)
	}
	return nil
}
