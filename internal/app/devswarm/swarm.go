// Package devswarm runs a whole swarm on one machine: every node a process of
// its own, on a loopback address of its own, started by the same commands that
// a person would type.
package devswarm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/app/fleet"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Listing is swarm.json, which scripts rely on. Its paths are absolute.
type Listing struct {
	Config    string  `json:"config"` // an operator's
	Admin     string  `json:"admin"`  // the network's folder
	Gateway   string  `json:"gateway"`
	Dashboard string  `json:"dashboard"`
	Nodes     []*Node `json:"nodes"`
}

// Node is one process of a swarm.
type Node struct {
	ID     identity.ID    `json:"id"` // a gateway's is its operator's
	Role   string         `json:"role"`
	Region string         `json:"region"`
	Addr   netip.AddrPort `json:"addr"`
	Dir    string         `json:"dir"`
	PID    int            `json:"pid"`
	Argv   []string       `json:"argv"` // starts it again

	process *fleet.Process
}

const (
	roleKeeper  = "keeper"
	roleHost    = "host"
	roleGateway = "gateway"
)

type swarm struct {
	Options
	dir      string
	holdfast string // this program
	log      *slog.Logger
	network  *admin.Network
	operator *identity.Self
	founded  bool // by this run

	keepers, hosts []*Node
	gateway        *Node
}

// Run starts or resumes the swarm in dir. Once it can take stores, or is too full to, Run writes
// swarm.json there and calls ready. It stops the swarm when ctx ends.
func Run(ctx context.Context, dir string, o Options, log *slog.Logger, ready func(Listing)) (err error) {
	if err := o.validate(); err != nil {
		return rpc.Errorf(rpc.Usage, "%v", err)
	}
	s := &swarm{Options: o, log: log}
	if s.dir, err = filepath.Abs(dir); err != nil {
		return err
	}
	if err := config.MakeDir(s.dir); err != nil {
		return err
	}
	unlock, err := config.Lock(s.dir)
	if err != nil {
		return err
	}
	defer unlock()
	if err := s.prepare(); err != nil {
		return err
	}

	nodes := fleet.New(log)
	defer nodes.Stop()
	if err := s.launch(ctx, nodes); ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	listing, err := s.publish()
	if err != nil {
		return err
	}
	ready(listing)
	<-ctx.Done()
	return nil
}

// prepare brings the folder in line with the options.
func (s *swarm) prepare() (err error) {
	if admin.Exists(networkDir(s.dir)) {
		unlock, err := config.Lock(networkDir(s.dir))
		if err != nil {
			return err
		}
		defer unlock()
		if s.network, err = admin.Open(networkDir(s.dir)); err != nil {
			return err
		} else if s.networkID() != s.Network {
			return rpc.Errorf(rpc.Usage, "%s holds a network that `holdfast dev` did not make, and would be rewritten: choose another --dir", networkDir(s.dir))
		}
	}
	if err := os.Remove(s.listingFile()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.holdfast, err = os.Executable(); err != nil {
		return err
	}
	if !s.Block.First.IsValid() {
		if s.Block, err = chooseBlock(s.Options); err != nil {
			return err
		}
	}
	if s.network != nil {
		err = s.resumeNetwork()
	} else {
		err = s.foundNetwork()
	}
	if err != nil {
		return err
	}
	operator, err := config.LoadClient(s.network.OperatorConfig())
	if err != nil {
		return err
	}
	s.operator, s.Network = operator.Self, s.networkID()
	s.describeNodes()
	return s.save(s.dir)
}

func (s *swarm) foundNetwork() (err error) {
	addrs := make([]string, s.Keepers)
	for i := range addrs {
		addrs[i] = s.Block.keeper(i).String()
	}
	if err := s.save(s.dir); err != nil { // so that no network is without its block
		return err
	}
	initNetwork := admin.Init
	if s.Open {
		initNetwork = admin.InitOpen
	}
	s.network, err = initNetwork(networkDir(s.dir), s.Settings, addrs, 0, s.Terms...)
	s.founded = true
	return err
}

func (s *swarm) resumeNetwork() error {
	if members := s.network.Members(); s.Keepers < members {
		return rpc.Errorf(rpc.Usage, "this swarm's first %d keepers hold its catalog, so it cannot run with fewer", members)
	}
	for i := len(s.network.Invitation().Keepers); i < s.Keepers; i++ {
		if _, err := s.network.AddKeeper(s.Block.keeper(i).String()); err != nil {
			return err
		}
	}
	if s.Open {
		if err := s.network.SetClosed(false); err != nil {
			return err
		}
	}
	if !slices.Equal(s.Terms, s.network.Terms()) {
		if err := s.network.SetTerms(s.Terms); err != nil {
			return err
		}
	}
	return s.network.Change(s.Settings)
}

// describeNodes spells every setting out in the commands, so that one undoes
// whatever flags a node was given since.
func (s *swarm) describeNodes() {
	for i, peer := range s.network.Invitation().Keepers[:s.Keepers] {
		n := &Node{ID: peer.ID, Role: roleKeeper, Addr: s.Block.keeper(i), Dir: s.network.KeeperDir(i)}
		n.Argv = []string{s.holdfast, "keeper", "--dir", n.Dir}
		s.keepers = append(s.keepers, n)
	}
	for i := range s.Hosts {
		n := &Node{Role: roleHost, Region: fmt.Sprint("region-", i%s.Regions+1), Addr: s.Block.host(i), Dir: config.NthDir(s.dir, i)}
		n.Argv = []string{
			s.holdfast, "host", "--dir", n.Dir, "--join", s.network.InvitationFile(), "--listen", n.Addr.String(),
			"--region", n.Region, "--space", s.HostSpace.String(), "--link", s.Link.String(), "--no-upnp",
		}
		s.hosts = append(s.hosts, n)
	}
	addr := s.Block.gateway()
	s.gateway = &Node{ID: s.operator.ID(), Role: roleGateway, Addr: addr, Dir: filepath.Join(s.dir, "gateway"), Argv: []string{
		s.holdfast, "gateway", "--config", s.network.OperatorConfig(), "--listen", addr.String(), "--source", addr.Addr().String(), "--open",
	}}
}

func (s *swarm) publish() (Listing, error) {
	url := "http://" + s.gateway.Addr.String()
	listing := Listing{Config: s.network.OperatorConfig(), Admin: networkDir(s.dir), Gateway: url, Dashboard: url, Nodes: s.nodes()}
	text, err := json.MarshalIndent(listing, "", "  ")
	if err != nil {
		return Listing{}, err
	}
	return listing, config.WriteFile(s.listingFile(), append(text, '\n'))
}

func (s *swarm) networkID() string   { return s.network.Invitation().Network.ID().String() }
func networkDir(dir string) string   { return filepath.Join(dir, "network") }
func (s *swarm) listingFile() string { return filepath.Join(s.dir, "swarm.json") }
