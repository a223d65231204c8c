package bulk

import (
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// lastMoment is a file whose first read takes all the time that there is.
type lastMoment struct{ found }

func (l lastMoment) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	if ctx.Err() != nil {
		return rpc.Errorf(rpc.Unavailable, "timed out")
	}
	<-ctx.Done()
	return l.found.CopyRange(ctx, w, from, to)
}

func TestATimeoutWhileAPartIsCheckedKeepsThePart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		big, m := strings.Repeat("x", worthResuming+100), &memory{}
		item := Item{Path: "big", CID: m.add(big)}
		dir := tree{part{name: item.Path, cid: item.CID, resumable: true}.hiddenName(): big[:worthResuming]}.write(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		slow := sourceFunc(func(context.Context, client.Stored) (File, error) { return lastMoment{found{m, big}}, nil })
		check(t, (&Restore{Source: slow, Report: func(Result) {}}).Run(ctx, []Item{item}, dir))
		restore(t, m, dir, item)
		if wantTree(t, dir, tree{"big": big}); m.fetched.Load() != 100 {
			t.Errorf("fetched %d bytes, where 100 were missing", m.fetched.Load())
		}
	})
}

func TestTheListThatARestorePrintsEndsEachPathWithTheFileRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &memory{}
		kept, replaced := Item{Path: "file", CID: m.add("kept")}, Item{Path: "file", CID: m.add("replaced")}
		items := []Item{kept}
		for i := range 2 * restoreWidth {
			items = append(items, Item{Path: filepath.Join("others", strings.Repeat("x", i+1)), CID: m.add("other")})
		}
		slow := sourceFunc(func(ctx context.Context, file client.Stored) (File, error) {
			time.Sleep(time.Second)
			return m.Find(ctx, file)
		})
		var printed strings.Builder
		job := &Restore{Source: slow, Report: func(r Result) { _ = json.NewEncoder(&printed).Encode(r) }}
		check(t, job.Run(t.Context(), append(items, replaced, kept), t.TempDir()))

		list, err := ReadList(strings.NewReader(printed.String()))
		check(t, err)
		dir := t.TempDir()
		restore(t, m, dir, list.Items...)
		if got := readTree(t, dir)["file"]; got != "kept" {
			t.Errorf("the printed list restores %q", got)
		}
	})
}
