package quorum

import (
	"errors"
	"io"
	"net/http"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"google.golang.org/protobuf/proto"
)

// promptRenewals is a member that renews a lease for another member as it would for a client of its own.
//
// Etcd's own handler first waits until the leader has applied all that is committed, and fails after a second. A lost
// catalog's writes keep the leader further behind than that for minutes, and two thirds of the keepers would lose their sessions.
type promptRenewals struct{ *etcdserver.EtcdServer }

// maxRenewal is in bytes, and far over what a request has.
const maxRenewal = 1 << 10

func (s promptRenewals) LeaseHandler() http.Handler {
	usual := s.EtcdServer.LeaseHandler()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || r.URL.Path != leasehttp.LeasePrefix || s.Leader() != s.MemberID() {
			usual.ServeHTTP(w, r)
		} else if reply, err := s.renew(r); errors.Is(err, lease.ErrLeaseNotFound) {
			http.Error(w, err.Error(), http.StatusNotFound)
		} else if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		} else {
			_, _ = w.Write(reply) // The other member tries again.
		}
	})
}

func (s promptRenewals) renew(r *http.Request) ([]byte, error) {
	var req etcdserverpb.LeaseKeepAliveRequest
	body, err := io.ReadAll(io.LimitReader(r.Body, maxRenewal))
	if err := errors.Join(err, proto.Unmarshal(body, &req)); err != nil {
		return nil, err
	}
	seconds, err := s.LeaseRenew(r.Context(), lease.LeaseID(req.ID))
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&etcdserverpb.LeaseKeepAliveResponse{ID: req.ID, TTL: seconds})
}
