package e2e

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// floors lists the product's packages from the bottom up, as docs/architecture.md
// draws them. A package may import from lower floors, and from those before it
// on its own.
var floors = [][]string{
	{"codec", "merkle", "erasure", "settings", "identity", "slot", "group", "unit"},
	{"placement", "judge", "repair", "plan"},
	{"pause", "wire", "link", "traffic", "reach", "strain", "disk", "shelf", "index", "quorum", "catalog", "config"},
	{"gather", "rebuild", "examine", "census", "overview"},
	{"client", "host", "keeper"},
	{"bulk", "gateway", "dashboard", "metrics", "volunteer", "admin", "fleet", "devswarm"},
	{"cli", "cmd/holdfast"},
}

const (
	pureFloors = 2 // the lowest know no disk or socket
	rolesFloor = 4
)

func TestImportsPointDown(t *testing.T) {
	const module = "github.com/ferrowood/holdfast/"
	listing, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"cmd/holdfast").Output()
	if err != nil {
		t.Fatal(err)
	}
	order := slices.Concat(floors...)
	ours := func(path string) (string, bool) {
		name, ok := strings.CutPrefix(path, module)
		return strings.TrimPrefix(name, "internal/"), ok
	}
	floorOf := func(name string) int {
		return slices.IndexFunc(floors, func(floor []string) bool { return slices.Contains(floor, name) })
	}
	for line := range strings.Lines(string(listing)) {
		paths := strings.Fields(line)
		name, ok := ours(paths[0])
		if !ok {
			continue
		} else if floorOf(name) < 0 {
			t.Errorf("the product links %s, which has no floor: drills and fakes must stay out of it", name)
			continue
		}
		for _, path := range paths[1:] {
			switch imported, ok := ours(path); {
			case ok && slices.Index(order, imported) > slices.Index(order, name):
				t.Errorf("%s imports %s, which is above it", name, imported)
			case ok && floorOf(name) == rolesFloor && floorOf(imported) == rolesFloor:
				t.Errorf("%s imports %s, another role", name, imported)
			case floorOf(name) < pureFloors && slices.Contains([]string{"os", "net", "net/http", "syscall", "context"}, path):
				t.Errorf("%s imports %s, but must do no I/O", name, path)
			}
		}
	}
}
