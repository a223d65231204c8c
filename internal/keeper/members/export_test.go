package members

import (
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// AskAbout asks probers about a host, whose silence is not a wide one by itself.
func (s *Service) AskAbout(v *view.View, silent catalog.Host) {
	now, _ := s.table.now()
	s.SetView(v)
	s.startPingProbes(pingProbeTask, []catalog.Host{silent}, false, now)
}

var AskProbers = (*Service).askProbers
