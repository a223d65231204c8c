package usage

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

func TestUsageIsForOneProcess(t *testing.T) {
	before := map[int]process{1: {"host", 5, 0}, 2: {"host", 9, 0}}
	now := map[int]process{1: {"host", 6, 10 << 20}, 3: {"host", 2, 30 << 20}}
	span := record.Span{To: record.Time(10 * time.Second)}
	var table strings.Builder
	Print(&table, []record.Usage{{Span: span, Machine: "m", Roles: costs(before, now)}}, span)
	if got := strings.Join(strings.Fields(table.String()), " "); !strings.HasSuffix(got, "host 2 15.00 15.0 20.0 30.0") {
		t.Error(&table)
	}
}
