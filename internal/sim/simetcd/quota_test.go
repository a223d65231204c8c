package simetcd

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/v3"
)

func TestSomeWritesThatMeetTheQuotaAreAppliedThoughTheyFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.SetFull(true)
		for round := range 2 { // The second comes after the alarm, and adds no key.
			for i := range 4 {
				_, err := c.clientAt(0).Txn(t.Context()).Then(clientv3.OpPut(fmt.Sprint(round, i), "value")).Commit()
				if !errors.Is(err, rpctypes.ErrNoSpace) {
					t.Errorf("a write at the quota gave %v", err)
				}
			}
			if keys := len(c.keys.all()); keys != 2 {
				t.Errorf("after round %d there are %d keys, want 2", round, keys)
			}
			time.Sleep(alarmDelay)
		}
	})
}
