package links

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// These cases each store one file of [Params.Big] bytes, count the bytes on the links, and read the file back.

// timeStore reports on a store that an operator at some address makes.
func (s *stage) timeStore(name string, from netip.Addr, size int64, store func() error) error {
	hosts, cpu := s.hostIPs(), s.swarm.CPU()
	relayed, err := s.network.Count(hosts, hosts)
	if err != nil {
		return err
	}
	took, sent, err := s.traffic(netns.Addrs{from}, hosts, s.withTimeline(from, store))
	if err != nil {
		return err
	}
	var peak int64
	for _, h := range s.swarm.Hosts() {
		peak = max(peak, h.PeakMemory())
	}
	between, err := relayed.Bytes()
	s.report(name, "%.2f MB/s in %.1f s; for each byte the operator sent %.2f, and hosts %.2f to each other; host peak %d MiB; nodes' processor %.1f s",
		float64(size)/1e6/took.Seconds(), took.Seconds(), float64(sent)/float64(size), float64(between)/float64(size), peak>>20, (s.swarm.CPU() - cpu).Seconds())
	return err
}

// timeBig is [stage.timeStore] for a new file on the disk, which it then fetches by its content ID.
func (s *stage) timeBig(ctx context.Context, name string, from netip.Addr, store func(file load.File, path string) error) error {
	file, path := load.NewFile(s.rng.Uint64(), int64(s.Big)), filepath.Join(s.swarm.Dir, "big")
	defer os.Remove(path)
	if err := file.WriteFile(path); err != nil {
		return err
	} else if err := s.timeStore(name, from, file.Size, func() error { return store(file, path) }); err != nil {
		return err
	}
	return load.NewGateway(s.swarm.Gateway).Fetch(ctx, file)
}

func (s *stage) timePut(ctx context.Context, name string) error {
	return s.timeBig(ctx, name, commandsIP, func(_ load.File, path string) error {
		usage, err := swarm.Run(s.swarm.Command(ctx, "put", path))
		s.report("  put", "processor %.1f s; peak %d MiB", usage.CPU.Seconds(), usage.PeakMemory>>20)
		return err
	})
}

func (s *stage) big(ctx context.Context) error { return s.timePut(ctx, "big") }

func (s *stage) bigByPipe(ctx context.Context) error {
	return s.timeBig(ctx, "big-pipe", commandsIP, func(file load.File, _ string) error {
		put := s.swarm.Command(ctx, "put", "-")
		put.Stdin = file.Reader()
		_, err := swarm.Run(put)
		return err
	})
}

func (s *stage) bigByGateway(ctx context.Context) error {
	o, err := s.newOperator(ctx)
	if err != nil {
		return err
	}
	defer o.node.Kill()
	return s.timeBig(ctx, "big-gateway", o.ip, func(file load.File, _ string) error { return o.Store(ctx, file) })
}

func (s *stage) bigByPackage(ctx context.Context) error {
	c, err := client.Open(s.swarm.Config)
	if err != nil {
		return err
	}
	defer c.Close()
	return s.timeBig(ctx, "big-package", commandsIP, func(file load.File, _ string) error {
		_, err := c.Put(ctx, file.Reader(), file.Size)
		return err
	})
}

// asGiven has a case begin on a new swarm, whose hosts have met nobody.
func asGiven(*swarm.Options) {}

// oneGroup has every host in every group, under the default code.
func oneGroup(o *swarm.Options) { o.Hosts = 24 }

// badRelay cuts one host off from the others. It takes stripes and passes nothing on, and no relay can reach it.
func (s *stage) badRelay(ctx context.Context) error {
	hosts := s.hostIPs()
	i := s.rng.IntN(len(hosts))
	if _, err := s.network.Partition(netns.Addrs{hosts[i]}, slices.Delete(slices.Clone(hosts), i, i+1)); err != nil {
		return err
	}
	return s.timePut(ctx, "bad-relay")
}

// awsCLI times `aws s3 cp`, with its defaults, to a front that is on the operator's link.
func (s *stage) awsCLI(ctx context.Context) error {
	front := filepath.Join(filepath.Dir(s.swarm.Holdfast), "holdfast-s3")
	keys, err := exec.CommandContext(ctx, front, "credentials", "--config", s.swarm.Config).Output()
	if err != nil {
		return fmt.Errorf("%s: %w", front, err)
	}
	addr, err := swarm.FreePort(netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	if err != nil {
		return err
	}
	node := &swarm.Node{Addr: addr, Dir: filepath.Join(s.swarm.Dir, "front"), Argv: []string{front, "--config", s.swarm.Config, "--listen", addr.String()}}
	if err := node.Restart(); err != nil {
		return err
	}
	defer node.Kill()
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "AWS_") })
	env = append(append(env, strings.Fields(string(keys))...), "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1", "no_proxy=*",
		"AWS_CONFIG_FILE="+os.DevNull, "AWS_SHARED_CREDENTIALS_FILE="+os.DevNull)
	aws := func(args ...string) error {
		cmd := exec.CommandContext(ctx, "aws", append([]string{"--endpoint-url", node.URL(), "s3"}, args...)...)
		cmd.Env = env
		_, err := swarm.Run(cmd)
		return err
	}
	file, path := load.NewFile(s.rng.Uint64(), int64(s.Big)), filepath.Join(s.swarm.Dir, "big")
	defer os.Remove(path)
	for _, step := range []func() error{
		func() error { return node.AwaitListening(ctx) },
		func() error { return file.WriteFile(path) },
		func() error { return aws("mb", "s3://files") },
		func() error {
			return s.timeStore("aws-cli", commandsIP, file.Size, func() error { return aws("cp", path, "s3://files/big") })
		},
		func() error { return os.Remove(path) },
		func() error { return aws("cp", "s3://files/big", path) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return file.CheckFile(path)
}
