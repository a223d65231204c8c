package quorum

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// quota is the most that etcd advises. A million groups take a twentieth of it.
const quota = 8 << 30

// quotaFor returns the quota of a run of etcd. It leaves an eighth of the usual one free, however large the
// database is, or after a restart at the quota no keeper could write what its session begins with.
func quotaFor(cfg Config, d disk) int64 {
	usual := cmp.Or(cfg.quota, quota)
	info, err := os.Stat(datadir.ToBackendFileName(d.current()))
	if err != nil {
		return usual
	}
	return min(max(usual, info.Size()+usual/8), maxDatabase)
}

// maxDatabase is the largest database that members copy from each other.
const maxDatabase = 2 * quota

// server is one run of etcd. It is put together here rather than by etcd's
// embed package so that the listeners are ours, and can refuse revoked keys.
type server struct {
	cfg     Config
	etcd    *etcdserver.EtcdServer
	peers   *http.Server
	clients *grpc.Server
	ports   [2]*port
	links   *links
	started time.Time

	running context.Context
	cancel  context.CancelFunc
	inUse   sync.RWMutex // held for reading while the database is being copied, and for writing while it is packed

	steppingDown atomic.Bool
	missedLeader atomic.Uint64 // see [status]
}

// openEtcd has etcd load its files. That gets a goroutine of its own, which a fatal error stops for good.
func openEtcd(cfg Config, d disk, last *fatalErrors) (*etcdserver.EtcdServer, error) {
	var etcd *etcdserver.EtcdServer
	var err error
	opened := make(chan struct{})
	go func() {
		defer close(opened)
		defer recoverPanic(&err)
		etcd, err = etcdserver.NewServer(etcdConfig(cfg, d, last))
	}()
	select {
	case <-opened:
		return etcd, err
	case <-last.said.Done():
		return nil, blame(context.Cause(last.said))
	}
}

func startServer(cfg Config, d disk, peers, clients *port, last *fatalErrors) (_ *server, err error) {
	defer recoverPanic(&err)
	etcd, err := openEtcd(cfg, d, last)
	if err != nil {
		return nil, err
	}
	links := limitLinks(etcd)
	etcd.Start()
	s := &server{
		cfg:     cfg,
		etcd:    etcd,
		links:   links,
		started: time.Now(),
		peers: &http.Server{
			Handler:           etcdhttp.NewPeerHandler(etcd.Logger(), promptRenewals{etcd}),
			ReadHeaderTimeout: handshakeTimeout,
			IdleTimeout:       2 * stallLimit, // after the other side has hung up, if it can
			ErrorLog:          slog.NewLogLogger(cfg.logger().Handler(), slog.LevelDebug),
		},
		clients: v3rpc.Server(etcd, nil, endWithLeader(etcd, cfg.Deadline.Election()/8), grpc.ConnectionTimeout(handshakeTimeout), grpc.WaitForHandlers(true)),
		ports:   [2]*port{peers, clients},
	}
	s.running, s.cancel = context.WithCancel(context.Background())
	// These return when stop closes them.
	go s.peers.Serve(peers.open())
	go s.clients.Serve(clients.open())
	go s.watchSpace()
	if len(cfg.Members) > 1 {
		go s.watchLeadership()
		go s.logElections()
	}
	return s, nil
}

const electionTicks = 10

// tick is the time between a leader's heartbeats.
func (c Config) tick() time.Duration { return c.Deadline.Election() / electionTicks }

func etcdConfig(cfg Config, d disk, last *fatalErrors) config.ServerConfig {
	me, log := cfg.Members[cfg.memberIndex()], etcdLogger(cfg.logger(), last)
	return config.ServerConfig{
		Name:       me.Peer.ID.Short(),
		DataDir:    d.current(),
		PeerURLs:   me.peerURLs(),
		ClientURLs: types.URLs{{Scheme: "https", Host: me.ClientAddr}},
		PeerTLSInfo: transport.TLSInfo{
			CertFile:      d.keyFile(),
			KeyFile:       d.keyFile(),
			TrustedCAFile: d.networkFile(),
			ServerName:    identity.KeeperDNSName,
			MinVersion:    tls.VersionTLS13,
			LocalAddr:     hostOf(cfg.Listen),
		},

		TickMs:                     uint(cfg.tick().Milliseconds()),
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:           etcdserver.DefaultSnapshotCount,
		SnapshotCatchUpEntries:  etcdserver.DefaultSnapshotCatchUpEntries,
		MaxSnapFiles:            1,
		MaxWALFiles:             2,
		QuotaBackendBytes:       quotaFor(cfg, d),
		BackendFreelistType:     bolt.FreelistMapType,
		AutoCompactionMode:      v3compactor.ModePeriodic,
		AutoCompactionRetention: cfg.Deadline.History(),

		MaxTxnOps:            128,
		MaxRequestBytes:      3 << 19, // A full packing list takes a quarter of this.
		MaxConcurrentStreams: math.MaxUint32,

		Logger:                      log,
		WarningApplyDuration:        time.Minute,
		WarningUnaryRequestDuration: time.Minute,
		BcryptCost:                  10, // Unused, but it must be valid.
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(me.Peer.ID.Short(), log),
	}
}

func (m Member) peerURLs() types.URLs { return types.URLs{{Scheme: "https", Host: m.PeerAddr}} }

func (s *server) isLed() bool { return s.etcd.Leader() != 0 }

func (s *server) hasStopped() bool {
	select {
	case <-s.etcd.StopNotify():
		return true
	default:
		return false
	}
}

// cutPeers ends what keepers began before their keys were revoked or removed. While this member
// steps down, it also stops raft's messages to and from all others.
func (s *server) cutPeers() {
	for _, p := range s.ports {
		p.evictRevoked()
	}
	for _, m := range s.cfg.Members {
		if trust := s.cfg.Self.Trust(); trust.Revoked(m.Peer.ID) || trust.Omits(m.Peer.ID) || s.steppingDown.Load() {
			s.etcd.CutPeer(types.ID(m.raftID())) // It also speaks over connections that we made.
		} else {
			s.etcd.MendPeer(types.ID(m.raftID()))
		}
	}
}

// barrier commits an entry that changes nothing, and waits until our database
// has it. A member that was idle before the call never saw that entry, so the
// database is then ahead of all that the member acknowledged or voted for.
func (s *server) barrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.cfg.Deadline.FoundingWait())
	defer cancel()
	// What is sent to a leader that has just died is lost without a word. So
	// keep trying, without giving up on the tries that are merely slow.
	passed, pass := context.WithCancel(context.Background())
	defer pass()
	for s.isLed() && ctx.Err() == nil {
		go func() {
			if s.commitNothing(ctx) == nil {
				pass()
			}
		}()
		if !pause.For(passed, s.cfg.Deadline.Election()/4) {
			return nil
		}
	}
	return errors.New("no write could be committed")
}

func (s *server) commitNothing(ctx context.Context) error {
	if _, err := s.etcd.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET}); err != nil {
		return err
	}
	return s.etcd.LinearizableReadNotify(ctx)
}

// writeDatabase goes through a pipe so that a stalled w cannot hold up stop.
func (s *server) writeDatabase(w io.Writer) error {
	pr, pw := io.Pipe()
	defer pr.Close()
	defer context.AfterFunc(s.running, func() { pw.CloseWithError(errStopped) })()
	go func() { pw.CloseWithError(s.snapshot(pw)) }()
	_, err := io.Copy(w, pr)
	return err
}

var errStopped = errors.New("etcd has stopped")

func (s *server) snapshot(w io.Writer) (err error) {
	defer recoverPanic(&err)
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.running.Err() != nil {
		return errStopped
	}
	snapshot := s.etcd.Backend().Snapshot()
	_, err = snapshot.WriteTo(w)
	return errors.Join(err, snapshot.Close())
}

// stop returns once etcd has stopped, or has failed. One that has failed may never
// stop, so it is cut off instead: it could otherwise go on leading, and apply nothing.
func (s *server) stop(failed <-chan struct{}) {
	s.cancel()
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.inUse.Lock()
		defer s.inUse.Unlock()
		s.clients.Stop()
		_ = s.peers.Close()
		s.etcd.HardStop()
	}()
	select {
	case <-stopped:
	case <-failed:
		for _, m := range s.cfg.Members {
			s.etcd.CutPeer(types.ID(m.raftID()))
		}
		_ = s.peers.Close()
		go s.clients.Stop() // It hangs up at once, and then waits for calls that may never end.
	}
}

// quiet is for the parts of etcd that report by panicking.
var quiet = zap.New(zapcore.NewNopCore(), zap.WithFatalHook(zapcore.WriteThenPanic))

// etcdLogger passes on only etcd's last words. The rest is about elections and
// lost connections, which are everyday events here.
func etcdLogger(log *slog.Logger, last *fatalErrors) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "msg"})
	core := zapcore.NewCore(encoder, zapcore.AddSync(logWriter{log}), zapcore.PanicLevel)
	return zap.New(core, zap.WithFatalHook(last), zap.WithPanicHook(last))
}

type logWriter struct{ log *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	w.log.Error("etcd cannot go on", "err", strings.TrimSpace(string(line)))
	return len(line), nil
}
