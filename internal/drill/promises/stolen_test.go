package promises

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// B3982. A host whose syncs fail moves a shelf to its trash, and then answers with an error.
func TestAThiefsOrderIsRecordedUnlessItsHostRefusedIt(t *testing.T) {
	recorded := func(answer error, failing bool) bool {
		path := filepath.Join(t.TempDir(), RecordFile)
		w, err := record.Append(path)
		if err != nil {
			t.Fatal(err)
		}
		s := &strike{ctx: t.Context(), run: &run{clients: new(operator.Operators), Options: Options{Record: w, Log: slog.New(slog.DiscardHandler)}}}
		var deed rogue.Deed
		deed.Give = func(context.Context) error { return answer }
		s.give(deed, &node{name: "host", failing: failing})
		closed := w.Close()
		r, _, err := record.Read(path)
		if err := errors.Join(closed, err); err != nil {
			t.Fatal(err)
		}
		return len(r.Faults) > 0
	}
	denied, failed := rpc.Errorf(rpc.Denied, "not a keeper"), rpc.Errorf(rpc.Unavailable, "sync: input/output error")
	if !recorded(nil, false) || !recorded(failed, true) {
		t.Error("an order that may have been obeyed is not in the record")
	}
	if recorded(denied, false) || recorded(denied, true) || recorded(failed, false) {
		t.Error("an order that was refused is in the record")
	}
}
