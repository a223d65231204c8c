package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// order lists the product's packages from the bottom up, as docs/design.md
// draws them. A package may import only those before it.
var order = strings.Fields(`
	format/codec format/merkle format/erasure format/settings format/identity format/slot format/group format/sums format/listing format/unit
	secrets
	system/pause system/guard system/cpu system/disk system/sections system/logpipe system/dns system/recent system/buffers
	rpc/latency rpc api config gather

	client/errs client/streams client/marks client/core client/locate client/fetch client/scatter client/upload client/verify client/names client/wiring
	client

	host/link host/traffic host/nat host/shelf host/rebuild host/relay host/tags host

	keeper/placement keeper/judge keeper/seats keeper/shelves keeper/forecast keeper/repair/planner keeper/belief
	keeper/catalog/index keeper/catalog/quorum keeper/catalog keeper/view
	keeper/task keeper/audit/challenge keeper/node
	keeper/load keeper/probe keeper/trust keeper/recovery/generation keeper/witness keeper/groups keeper/members keeper/fitness keeper/relay
	keeper/tagging keeper/audit keeper/names keeper/intake keeper/expiry keeper/handover keeper/repair keeper/stopgap keeper/recovery keeper/trash keeper/lookup keeper/roster
	keeper/report/overview keeper/report keeper

	app/plan/outages app/plan app/conditional app/bulk app/gateway app/dashboard app/metrics app/volunteer app/admin app/fleet app/devswarm app/cli
	cmd/holdfast
`)

// isPure reports whether a package must know no disk or socket.
func isPure(name string) bool {
	return strings.HasPrefix(name, "format/") ||
		slices.Contains([]string{"secrets", "keeper/placement", "keeper/judge", "keeper/seats", "keeper/shelves", "keeper/forecast", "keeper/repair/planner", "keeper/belief", "keeper/view", "app/plan/outages", "app/plan"}, name)
}

// roleOf returns the kind of node that a package is part of, if any.
func roleOf(name string) string {
	if top, _, _ := strings.Cut(name, "/"); top == "client" || top == "host" || top == "keeper" {
		return top
	}
	return ""
}

func TestImportsPointDown(t *testing.T) {
	const module = "github.com/ferrowood/holdfast/"
	listing, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"cmd/holdfast").Output()
	if err != nil {
		t.Fatal(err)
	}
	ours := func(path string) (string, bool) {
		name, ok := strings.CutPrefix(path, module)
		return strings.TrimPrefix(name, "internal/"), ok
	}
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		name, ok := ours(paths[0])
		if !ok {
			continue
		} else if !slices.Contains(order, name) {
			t.Errorf("the product links %s, which has no place in the order: drills and fakes must stay out of it", name)
			continue
		}
		for _, path := range paths[1:] {
			switch imported, ok := ours(path); {
			case ok && slices.Index(order, imported) > slices.Index(order, name):
				t.Errorf("%s imports %s, which is above it", name, imported)
			case ok && roleOf(name) != "" && roleOf(imported) != "" && roleOf(name) != roleOf(imported):
				t.Errorf("%s imports %s, which is part of another kind of node", name, imported)
			case isPure(name) && slices.Contains([]string{"os", "net", "net/http", "syscall", "context"}, path):
				t.Errorf("%s imports %s, but must do no I/O", name, path)
			}
		}
	}
}
