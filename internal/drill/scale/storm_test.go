//go:build linux

package scale_test

import (
	"log"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/scale"
)

// The benchmark fails by itself unless each lost shelf is moved just once.
func TestASmallStormIsHealed(t *testing.T) {
	storm := scale.Storm{Size: scale.Size{Hosts: 200, Groups: 500}, Members: 1}
	figures, err := storm.Run(t.Context(), scale.Bench{Dir: t.TempDir(), Seed: 1, Log: log.New(t.Output(), "", 0)})
	if err != nil {
		t.Fatal(err)
	}
	if moved := figures[0].Value; moved < 400 || moved > 800 {
		t.Errorf("%v shelves moved, where a twentieth is 600", moved)
	}
}
