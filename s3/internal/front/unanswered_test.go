package front

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// Every PUT is noted before its signature is checked, and its sender can choose its row.
func TestAPutThatIsRefusedDoesNotTakeTheDateOfAnUnansweredOne(t *testing.T) {
	table := openUnanswered(filepath.Join(t.TempDir(), "attempts"), slog.Default())
	defer table.file().Close()
	unanswered, refused := [sha256.Size]byte{31: 1}, [sha256.Size]byte{31: 2}
	table.add(unanswered, time.Now())
	if _, ok := table.since(unanswered); !ok {
		t.Fatal("the first PUT was not noted")
	}
	table.add(refused, time.Now())
	table.remove(refused)
	var forgotten error
	if _, ok := table.since(unanswered); !ok {
		forgotten = errors.New("the first PUT's retry will be dated anew")
	}
	knownbug.Shows(t, "B3260", forgotten)
}
