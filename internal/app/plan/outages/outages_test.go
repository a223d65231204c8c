package outages

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestHomesAreAwayAsOftenAsTheirMixSays(t *testing.T) {
	const hosts, days = 200, 10
	d := settings.Deadline(40 * time.Second)
	mix, err := Named("home")
	if err != nil {
		t.Fatal(err)
	}
	var counts [kinds]float64
	var last, away time.Duration
	slept := map[int]time.Duration{}
	for _, e := range mix.Schedule(rand.New(rand.NewPCG(1, 2)), hosts, d, days*d.Day()) {
		if e.At < last || e.Host < 0 || e.Host >= hosts {
			t.Fatalf("after %v comes %+v", last, e)
		}
		counts[e.Kind]++
		last, away = e.At, away+e.Kind.Length(d)
		if before, again := slept[e.Host]; e.Kind == Sleep {
			if slept[e.Host] = e.At; again && e.At-before != d.Day() {
				t.Errorf("a host went to sleep at %v, and next at %v", before, e.At)
			}
		}
	}
	for kind, want := range [kinds]float64{200, 600, 300, 400} {
		if math.Abs(counts[kind]-want) > 1 {
			t.Errorf("%v: %v times, want %v", Kind(kind), counts[kind], want)
		}
	}
	if uptime := 1 - float64(away)/float64(hosts*days*d.Day()); math.Abs(uptime-0.925) > 0.001 {
		t.Errorf("hosts are up for %.3f of the time", uptime)
	}
}

func TestAnUnknownMixIsRefusedWithTheChoices(t *testing.T) {
	if _, err := Named("homes"); err == nil || !strings.Contains(err.Error(), "desktops, home, none, servers") {
		t.Errorf("got %v", err)
	}
}
