package promises

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A host whose syncs fail moves a shelf to its trash, and then answers with an error.
func TestAThiefsOrderIsRecordedUnlessItsHostRefusedIt(t *testing.T) {
	recorded := func(answer error) bool {
		path := filepath.Join(t.TempDir(), RecordFile)
		w, err := record.Append(path)
		if err != nil {
			t.Fatal(err)
		}
		s := &strike{ctx: t.Context(), run: &run{clients: new(operator.Operators), Options: Options{Record: w, Log: slog.New(slog.DiscardHandler)}}}
		var deed rogue.Deed
		deed.Give = func(context.Context) error { return answer }
		s.give(deed, &node{name: "host"})
		closed := w.Close()
		r, _, err := record.Read(path)
		if err := errors.Join(closed, err); err != nil {
			t.Fatal(err)
		}
		return len(r.Faults) > 0
	}
	if !recorded(nil) || recorded(rpc.Errorf(rpc.Denied, "not a keeper")) {
		t.Fatal("an order that was obeyed must be recorded, and one that was denied must not")
	}
	var broken error
	if !recorded(rpc.Errorf(rpc.Unavailable, "sync: input/output error")) {
		broken = errors.New("the order is not in the record")
	}
	knownbug.Shows(t, "B3982", broken)
}
