package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// encodedGroup is a group's worth of files, encoded. Every group gets the same, which
// saves time and changes nothing in a proof.
type encodedGroup struct {
	list   group.List
	heads  []slot.Head
	bodies [][][]byte // by file, then index
}

// pack keeps only the slots with an index below seats.
func (r *rig) pack(files int, size int64, seats int) (c encodedGroup, err error) {
	var offset int64
	for i := range uint64(files) {
		bodies := make([][]byte, seats)
		head, err := slot.Encode(r.settings.Code, load.NewFile(r.Seed+i, size).Reader(), size, func(blocks [][]byte) error {
			for index := range bodies {
				bodies[index] = append(bodies[index], blocks[index]...)
			}
			return nil
		})
		if err != nil {
			return encodedGroup{}, err
		}
		place := group.Place{Offset: offset, Entry: head.Entry}
		c.list, c.heads, c.bodies, offset = append(c.list, place), append(c.heads, head), append(c.bodies, bodies), place.End()
	}
	return c, nil
}

// fillHosts makes hosts whose disks hold sealed groups of files of one size. The
// keepers find them as they would after losing the catalog. With fewer than n
// hosts, the other seats are vacant.
func (r *rig) fillHosts(ctx context.Context, hosts, groups, files int, size int64) error {
	seats := min(hosts, r.settings.Code.N)
	c, err := r.pack(files, size, seats)
	if err != nil {
		return err
	}
	held := make([][]group.ShelfID, hosts)
	for g := range groups {
		id := group.NewID()
		for index := range seats {
			h := (g*seats + index) % hosts
			held[h] = append(held[h], group.ShelfID{Group: id, Index: index})
		}
	}
	for i := range hosts {
		r.hosts = append(r.hosts, r.node(swarm.Host, filepath.Join(r.dir, fmt.Sprint("host-", i)), firstHost+i))
	}
	return load.Each(ctx, r.hosts, 8, func(ctx context.Context, i int, n *swarm.Node) error {
		key, settings := r.stranger(), config.Host{Listen: n.Addr.String(), Region: n.String(), Invitation: r.invitation()}
		if err := errors.Join(config.SaveKey(n.Dir, key), settings.Save(n.Dir), config.MakeDir(n.DataDir())); err != nil {
			return err
		}
		store, err := shelf.Open(disk.Dir(n.DataDir()), shelf.Options{Host: key})
		if err != nil {
			return err
		}
		return load.Each(ctx, held[i], 4, func(_ context.Context, _ int, id group.ShelfID) error { return r.stock(store, key.ID(), id, c) })
	})
}

func (r *rig) stock(store *shelf.Store, host identity.ID, id group.ShelfID, c encodedGroup) error {
	mark := group.Mark{Generation: 1, Revision: 1}
	label := group.Label{Mark: mark, Shelf: id, Code: r.settings.Code, Host: host, Assigned: true}
	if err := store.Create(identity.Sign(r.keys[0], label)); err != nil {
		return err
	}
	sh, err := store.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	for i, place := range c.list {
		if err := sh.Restore(place, c.heads[i], func(w io.Writer) error {
			_, err := bytes.NewReader(c.bodies[i][id.Index]).WriteTo(w)
			return err
		}); err != nil {
			return err
		}
	}
	return sh.Seal(identity.Sign(r.keys[0], group.Seal{Mark: mark, Group: id.Group, Contents: c.list.Contents()}), c.list.Encode())
}
