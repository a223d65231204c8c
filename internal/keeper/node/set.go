package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// CheckSet fails if the newest set has removed this keeper, or has changed the members since it
// started. Its catalog may then be a second one, beside the network's.
func (c *Config) CheckSet() error {
	set := c.Self.Trust().Set()
	same := func(id identity.ID, m quorum.Member) bool { return id == m.Peer.ID }
	if !slices.Contains(set.Keepers, c.Self.ID()) {
		return fmt.Errorf("this keeper has been removed from the network, by set %d or an earlier one", set.Number)
	} else if !slices.EqualFunc(set.Keepers[:set.Members], c.Members, same) {
		return fmt.Errorf("this keeper's members are not those of the network's set %d: copy its keeper.toml from the network's folder again, and restart it", set.Number)
	} else if c.missedChange(set) {
		return fmt.Errorf("the members have changed and changed back by set %d, so this keeper is starting again", set.Number)
	}
	return nil
}

// CodeForNewFiles goes by the newest set, whatever the keeper's settings say, so it can change between two
// calls. It says nothing of what is stored: each group has a code of its own.
func (n *Node) CodeForNewFiles() erasure.Code { return n.Self.Trust().Set().Code }

// CurrentSettings returns the keeper's settings, with [Node.CodeForNewFiles] for their code.
func (n *Node) CurrentSettings() settings.Network {
	current := n.Settings
	current.Code = n.CodeForNewFiles()
	return current
}

// isCurrent reports whether hosts have lately taken this keeper's pings, and shown no set that
// it conflicts with. A session does not show that, since a lone member is its own quorum.
func (n *Node) isCurrent(v *view.View) bool { return n.isRecent(v.Heard) && n.CheckSet() == nil }

// isRecent goes by the wall clock too, as the other stands still while a machine is suspended.
func (n *Node) isRecent(answer time.Time) bool {
	return max(time.Since(answer), time.Since(answer.Round(0))) <= n.Deadline.HeardLately()
}
