package members

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum"
)

// leastPlain is how many plain keepers can do without the members: one to lose, and two to check each other.
const leastPlain = 3

// shareWork keeps the members in reserve while there are as many plain keepers to work. Etcd shares a member's
// run queue, so each step of a write would wait behind a storm's thousands of tasks. See journal/members-in-reserve.md.
func shareWork(keepers []catalog.Keeper, members []quorum.Member) (workers, reserve []identity.ID) {
	all, plain := working(keepers), 0
	for _, id := range all {
		isMember := slices.ContainsFunc(members, func(m quorum.Member) bool { return m.Peer.ID == id })
		if !isMember {
			plain++
		}
		// Where all rest, all work.
		if isMember && slices.ContainsFunc(keepers, func(k catalog.Keeper) bool { return k.Peer.ID == id && !k.Helping && k.Resting == "" }) {
			reserve = append(reserve, id)
		} else {
			workers = append(workers, id)
		}
	}
	if plain < max(leastPlain, len(members)) {
		return all, nil
	}
	return workers, reserve
}

// working returns the keepers that can take a share of the work. If most keep losing their sessions,
// it is their quorum that has been failing, and the few others could not bear all the work.
// Otherwise those are left out, like the keepers that have given their work up. If that leaves
// none then all work, since nobody is better and some may do.
func working(keepers []catalog.Keeper) []identity.ID {
	steady := slices.DeleteFunc(slices.Clone(keepers), func(k catalog.Keeper) bool { return k.Unsteady })
	if 2*len(steady) < len(keepers) {
		steady = slices.Clone(keepers)
	}
	awake := slices.DeleteFunc(steady, func(k catalog.Keeper) bool { return k.Resting != "" })
	if len(awake) == 0 {
		awake = keepers
	}
	var ids []identity.ID
	for _, keeper := range awake {
		ids = append(ids, keeper.Peer.ID)
	}
	slices.SortFunc(ids, func(a, b identity.ID) int { return slices.Compare(a[:], b[:]) })
	return ids
}
