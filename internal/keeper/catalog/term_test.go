package catalog_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

const termOfTests = 40 * time.Minute

// adopt records an indexed group that has a file for each of some terms.
func adopt(t *testing.T, c *catalog.Catalog, terms ...settings.Term) (group.ID, group.List) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 3)
	id, list := group.NewID(), make(group.List, len(terms))
	for i, term := range terms {
		cid := slot.ContentID{byte(i), byte(i >> 8), id[0], id[1], id[2], id[3]}
		list[i] = group.Place{Offset: int64(i) * slot.Align, Entry: slot.Entry{Size: 1, Code: code, CID: cid, Term: term}}
	}
	must(t, c.CreateGroup(t.Context(), &group.Record{ID: id, Code: code, Stage: group.Indexed, Contents: list.Contents(), Seats: make([]group.Seat, code.N)}, list))
	return id, list
}

func rowBytes(fs *disktest.FS) int64 {
	files, _ := fs.List()
	return files["rows"]
}

func TestEndedGroupsLeaveTheRecordsAndTheIndex(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b, fs := newClockBed(t), disktest.New()
		c, stop := b.start(1, fs)
		term, _ := settings.NewTerm(termOfTests)
		mixed, kept := adopt(t, c, term, settings.Permanent)
		id, list := adopt(t, c, slices.Repeat([]settings.Term{term}, group.MaxFiles)...)
		full := rowBytes(fs)
		wantConflict := func(what string, err error) {
			t.Helper()
			if !errors.Is(err, catalog.ErrConflict) {
				t.Fatalf("%s: %v", what, err)
			}
		}
		time.Sleep(termOfTests * 9 / 8)
		wantConflict("an early end", c.End(t.Context(), id))
		time.Sleep(termOfTests / 8)
		wantConflict("the end of a mixed group", c.End(t.Context(), mixed))
		must(t, c.End(t.Context(), id))
		_, err := c.Extend(t.Context(), id, func(*group.Record, group.List) group.List { return list[:1] })
		wantConflict("a temporary file in an ended group", err)
		wantConflict("an early deletion", c.Delete(t.Context(), id))

		time.Sleep(2 * termOfTests)
		mark := c.Mark()
		must(t, c.Delete(t.Context(), id))
		want := func(c *catalog.Catalog, groups int) {
			t.Helper()
			if n := len(slices.Collect(c.Groups())); n != groups || len(c.Find(list[9].Entry.CID)) > 0 || len(c.Find(kept[1].Entry.CID)) != 1 || !c.HasAllLists() {
				t.Fatalf("there are %d groups, and the totals are %+v", n, c.Totals())
			}
		}
		if want(c, 1); 10*rowBytes(fs) > full {
			t.Errorf("the index has %d bytes of %d", rowBytes(fs), full)
		}
		stop()
		c, _ = b.start(1, fs)
		if want(c, 1); c.Mark().Compare(mark) <= 0 {
			t.Errorf("the mark has gone from %v to %v", mark, c.Mark())
		}
		adopt(t, c, term)
		want(c, 2)
	})
}

func TestAnAllowanceIsRenewedAfterADay(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c, _ := newClockBed(t).start(1, disktest.New())
		operator, day := identity.ID{7}, settings.DefaultDeadline.Day()
		id, _ := adopt(t, c, settings.Permanent)
		charge := func(bytes int64) {
			must(t, c.BeginDay(t.Context(), operator))
			must(t, c.ChargeUncommitted(t.Context(), id, map[identity.ID]int64{catalog.TermAccount(operator): bytes}, 0))
		}
		want := func(a catalog.Allowance) {
			t.Helper()
			if got := c.AllowanceOf(operator, 3000); got != a {
				t.Fatalf("the allowance is %+v", got)
			}
		}
		perDay := api.UsualAllowance(3000)
		charge(60)
		time.Sleep(day - time.Minute)
		charge(30)
		want(catalog.Allowance{PerDay: perDay, Today: 90})
		time.Sleep(5 * time.Minute)
		want(catalog.Allowance{PerDay: perDay, Before: 90})
		charge(5)
		want(catalog.Allowance{PerDay: perDay, Today: 5, Before: 90})
	})
}

// B3970. A keeper whose index is failing lacks even the empty list, and offers a shelf's.
func TestAGroupWithNoSeatsTakesNoShelfsList(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c, _ := newClockBed(t).start(1, disktest.New())
		term, _ := settings.NewTerm(termOfTests)
		id, list := adopt(t, c, term)
		time.Sleep(termOfTests * 10 / 8)
		must(t, c.End(t.Context(), id))
		ended, _ := c.Group(id)
		err := c.ReplaceList(t.Context(), id, ended.Contents, list)
		if rec, _ := c.Group(id); !errors.Is(err, catalog.ErrConflict) || rec.Contents.Files > 0 {
			t.Errorf("the group has %d files and %d seats, after %v", rec.Contents.Files, len(rec.Seats), err)
		}
	})
}
