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
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// encodedGroup is a group's worth of files, encoded.
type encodedGroup struct {
	list   group.List
	heads  []slot.Head
	bodies [][][]byte // by file, then index
}

// encodeGroup keeps only the slots of some seats.
func encodeGroup(code erasure.Code, seats []int, files ...load.File) (c encodedGroup, err error) {
	var offset int64
	for _, file := range files {
		bodies := make([][]byte, code.N)
		head, err := slot.EncodeWide(slot.Entry{Size: file.Size, Code: code}, file.Reader(), 1, func(stripe *slot.EncodedStripe) error {
			for _, index := range seats {
				bodies[index] = stripe.AppendBlock(bodies[index], index)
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
// hosts, the other seats are vacant. Every group gets the same files, which
// saves time and changes nothing in a proof.
func (r *rig) fillHosts(ctx context.Context, hosts, groups, files int, size int64) error {
	seats := min(hosts, r.settings.Code.N)
	contents := make([]load.File, files)
	for i := range contents {
		contents[i] = load.File{Seed: r.Seed + uint64(i), Size: size}
	}
	c, err := encodeGroup(r.settings.Code, consecutive(0, seats), contents...)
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
		return load.Each(ctx, held[i], 4, func(_ context.Context, _ int, id group.ShelfID) error {
			return c.stock(store, r.keys[0], group.Label{Shelf: id, Host: key.ID(), Assigned: true})
		})
	})
}

// stock writes one sealed shelf of the group. It gives the label its code and its mark, which is of a catalog that no keeper has.
func (c encodedGroup) stock(store *shelf.Store, keeper *identity.Self, label group.Label) error {
	id, mark := label.Shelf, group.Mark{Generation: 1, Revision: 1}
	label.Mark, label.Code = mark, c.list[0].Entry.Code
	if err := store.Create(identity.Sign(keeper, label)); err != nil {
		return err
	}
	sh, err := store.Get(id)
	if err != nil {
		return err
	}
	defer sh.Close()
	if _, err := sh.Expect(c.list); err != nil { // so that the log is written once
		return err
	}
	for i, place := range c.list {
		if err := sh.Restore(place, c.heads[i], func(w io.Writer) error {
			_, err := bytes.NewReader(c.bodies[i][id.Index]).WriteTo(w)
			return err
		}); err != nil {
			return err
		}
	}
	return sh.Seal(identity.Sign(keeper, group.Seal{Mark: mark, Group: id.Group, Contents: c.list.Contents()}), c.list.Encode())
}
