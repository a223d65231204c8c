//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestTheOperatorsGuide(t *testing.T) {
	t.Parallel()
	needTools(t, "curl")
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4})
	guide{path: "docs/operators.md", swap: []string{"operator.toml", d.Config, ":8080", fmt.Sprint(":", freePorts(1))}}.run(t)
}

func TestTheVolunteersGuide(t *testing.T) {
	t.Parallel()
	d, dir := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: 3 * time.Minute, ShelfSize: 1 << 20}), t.TempDir()
	check(t, os.Link(d.invitation(), filepath.Join(dir, "invitation.txt")))
	guide{path: "docs/volunteers.md", dir: dir, env: []string{"HOLDFAST_CONFIG=" + d.Config}, swap: []string{
		"--join", fmt.Sprintf("--listen 127.0.0.1:%d --join", freePorts(1)),
	}}.run(t)
}
