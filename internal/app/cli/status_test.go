package cli

import (
	"regexp"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
)

func TestStatusShowsTroubleOnlyWhenThereIsSome(t *testing.T) {
	good, silent := client.HostReport{Standing: api.Good}, client.HostReport{Standing: api.Silent}
	calm := describeSwarm(client.SwarmReport{Hosts: []client.HostReport{good, good, good}})
	troubled := describeSwarm(client.SwarmReport{Hosts: []client.HostReport{good, good, silent}, OldestLoss: 44, SlotsUnlisted: 5, Trashed: 6})
	for _, line := range []string{`Hosts +3, of which \d are good`, `Oldest loss +\d+s`, `Unlisted slots +\d`, `Stray shelves .* \d went to the trash`} {
		if pattern := regexp.MustCompile(line); pattern.MatchString(calm) || !pattern.MatchString(troubled) {
			t.Errorf("%q should be in the second alone:\n%s\n%s", line, calm, troubled)
		}
	}
}
