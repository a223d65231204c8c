package scale

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// fill writes the layout's shelves on the pack's disks. The keepers find them as they would after losing the catalog.
func (p Pack) fill(ctx context.Context, configs []host.Config, disks []*memDisk) error {
	if p.Shelves == 0 {
		return nil
	}
	signer, err := config.LoadKey(filepath.Join(p.Network, "keeper-1"))
	if err != nil {
		return err
	}
	stores := make([]*shelf.Store, len(configs))
	for i, cfg := range configs {
		if stores[i], err = shelf.Open(disks[i], shelf.Options{Host: cfg.Self}); err != nil {
			return err
		}
	}
	set := configs[0].Self.Trust().Set()
	write := func(s seat, assigned bool) error {
		files, err := encodeGroup(set.Code, []int{s.index}, p.files(s.group)...)
		if err != nil {
			return err
		}
		if p.isStuck(s.group) {
			files.list[len(files.list)-1].Offset += stuckGap
		}
		i := s.host - p.First
		label := group.Label{Shelf: group.ShelfID{Group: p.groupID(s.group), Index: s.index}, Host: configs[i].Self.ID(), Assigned: assigned}
		return files.stock(stores[i], signer, label)
	}
	seated := make([]bool, p.Count) // in the group of which the host would have trash
	for s := range p.seats(set.Code.N, p.First, p.Count) {
		if err := write(s, true); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if s.group == s.host%p.groups(set.Code.N) {
			seated[s.host-p.First] = true
		}
	}
	for i := range p.Count {
		if !p.Trash || seated[i] {
			continue
		}
		s := seat{host: p.First + i, group: (p.First + i) % p.groups(set.Code.N)}
		if err := write(s, false); err != nil {
			return err
		} else if err := trash(disks[i], group.ShelfID{Group: p.groupID(s.group)}, set); err != nil {
			return err
		}
	}
	return nil
}

// trash has a shelf lie in the trash since two days ago, and seem so large that the host could use its room.
func trash(d *memDisk, id group.ShelfID, set identity.Set) error {
	name := shelf.Name(id) + ".shelf"
	d.files[name].padding = diskRoom / 4
	return d.Rename(name, fmt.Sprintf("%s.drill.%d.trash", shelf.Name(id), 2*set.Deadline.Day()/time.Second))
}
