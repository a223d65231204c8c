package quorum

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A member whose database file meets the quota raises an alarm, and etcd then refuses every write. By itself
// etcd neither shrinks that file nor lifts the alarm, though most of the file may be old revisions and free pages.

// watchSpace packs this member's database when it has met the quota, and lifts the alarm once there is room.
func (s *server) watchSpace() {
	var packed int64 // the revision at which the database was last packed; to do so again would free nothing
	var retryAt time.Time
	for wasRaised := false; pause.For(s.running, s.cfg.Deadline.Beat()); {
		alarms := s.spaceAlarms()
		switch {
		case len(alarms) == 0:
		case s.hasRoom():
			if wasRaised { // So a member that has no room has had its turn to see the alarm.
				s.lift(alarms)
			}
		case s.etcd.KV().Rev() != packed && time.Now().After(retryAt):
			revision := s.etcd.KV().Rev()
			if err := s.pack(revision); err != nil {
				retryAt = time.Now().Add(s.cfg.Deadline.Session())
				s.cfg.logger().Error("etcd has met its quota, and its database could not be packed; will try again", "err", err)
			} else if packed = revision; !s.hasRoom() {
				s.cfg.logger().Error("etcd has met its quota, and packing its database freed too little; restart all members, which raises the quota")
			}
		}
		wasRaised = len(alarms) > 0
	}
}

// spaceAlarms returns the alarms that members have raised at their quotas. One in any other name was raised by hand, and stays.
func (s *server) spaceAlarms() []*etcdserverpb.AlarmMember {
	return slices.DeleteFunc(s.etcd.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool {
		return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE || !slices.ContainsFunc(s.cfg.Members, func(m Member) bool { return m.raftID() == alarm.MemberID })
	})
}

// hasRoom asks for a sixteenth of the quota, so that a catalog that is truly full is not packed after every few writes.
// That is less than a restart leaves: see [quotaFor].
func (s *server) hasRoom() bool {
	return s.etcd.Backend().Size() <= s.etcd.Cfg.QuotaBackendBytes/16*15
}

// pack has all members drop their history up to a revision, and then rewrites this member's file
// without its free pages. The member answers no client during the rewrite.
func (s *server) pack(revision int64) (err error) {
	defer recoverPanic(&err)
	if !s.inUse.TryLock() { // The rewrite would wait for the copy, and etcd for the rewrite.
		return errors.New("another member is copying it")
	}
	defer s.inUse.Unlock()
	if s.running.Err() != nil {
		return errStopped
	}
	_, err = s.etcd.Compact(s.running, &etcdserverpb.CompactionRequest{Revision: revision, Physical: true})
	if err != nil && !errors.Is(err, mvcc.ErrCompacted) { // Another member may have been first. The call still waits for that compaction.
		return err
	}
	if err := s.etcd.Defragment(); err != nil {
		return err
	}
	return syncDirs(filepath.Dir(s.etcd.Cfg.BackendPath())) // etcd only renames the new file.
}

// lift clears other members' alarms too, since one that is down cannot. One that still has no room raises its alarm again.
func (s *server) lift(alarms []*etcdserverpb.AlarmMember) {
	ctx, cancel := context.WithTimeout(s.running, s.cfg.Deadline.Session())
	defer cancel()
	for _, alarm := range alarms {
		request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, Alarm: alarm.Alarm, MemberID: alarm.MemberID}
		if _, err := s.etcd.Alarm(ctx, request); err != nil {
			s.cfg.logger().Debug("could not lift etcd's alarm; will try again", "err", err)
			return
		}
	}
	s.cfg.logger().Info("etcd had met its quota, and has room again")
}
