package promises

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// A host that is slow to die may still prove a slot, and the judge must not take it for down.
func TestALastingFaultIsSureOnlyOnceItHasBegun(t *testing.T) {
	path := filepath.Join(t.TempDir(), RecordFile)
	w, err := record.Append(path)
	if err != nil {
		t.Fatal(err)
	}
	var stillUp record.Time
	s := &strike{run: &run{Options: Options{Record: w}}}
	err = s.forGood(record.Fault{Effects: []record.Effect{record.Down}}, func() error {
		time.Sleep(20 * time.Millisecond)
		stillUp = record.Now()
		return nil
	})
	if err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	r, _, err := record.Read(path)
	if err != nil || len(r.Faults) != 1 {
		t.Fatalf("the record has %v: %v", r, err)
	}
	if f := r.Faults[0]; f.From >= stillUp || f.Sure().From < stillUp || f.Sure().To != record.Forever {
		t.Errorf("the host was up at %v, and the record has %+v", stillUp, f)
	}
}
