package sim

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// noteSwap passes a keeper's log line about a moved seat on to [Config.OnSwap]. It ends the run if the line has changed its form.
func (s *Swarm) noteSwap(r slog.Record) {
	values := map[string]slog.Value{}
	r.Attrs(func(a slog.Attr) bool {
		values[a.Key] = a.Value
		return true
	})
	id, err := group.ParseID(values["group"].String())
	if err != nil {
		panic(fmt.Errorf("the group of %q: %w", r.Message, err))
	}
	// A thief may have joined as a host, and is no node.
	if i := slices.IndexFunc(s.Hosts, func(n *Node) bool { return n.Self.ID().Short() == values["host"].String() }); i >= 0 {
		s.OnSwap(group.ShelfID{Group: id, Index: int(values["index"].Int64())}, s.Hosts[i])
	}
}
