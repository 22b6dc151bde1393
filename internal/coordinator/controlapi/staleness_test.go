package controlapi

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// switchableGroup is a leader whose quorum reads take readDuration.
type switchableGroup struct {
	replication.Group
	currentErr   error
	readDuration time.Duration
}

func (group *switchableGroup) CheckCurrent() error { return group.currentErr }
func (group *switchableGroup) CheckLeader() error  { return nil }

func (group *switchableGroup) Read(context.Context, func(kv.Reader, clustertime.Time) error) error {
	time.Sleep(group.readDuration)
	return nil
}

func TestReplicaAnswersOnlyWithinStalenessBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &switchableGroup{}
		local := &replica{group: group}
		for index, step := range []struct {
			delay                time.Duration
			currentErr, expected error
		}{
			{0, &replication.NotLeaderError{}, rpcerror.ErrUnavailable},
			{time.Second, nil, nil},
			{maxStaleness - time.Second, &replication.NotLeaderError{}, nil},
			{time.Second, &replication.NotLeaderError{}, rpcerror.ErrUnavailable},
		} {
			time.Sleep(step.delay)
			group.currentErr = step.currentErr
			for _, err := range []error{local.limitStaleness(t.Context(), maxStaleness), local.checkFresh()} {
				if !errors.Is(err, step.expected) {
					t.Fatalf("step %d returned %v, expected %v", index, err, step.expected)
				}
			}
		}
	})
}

// After a pause, buffered messages make the group report that it follows a leader.
func TestPausedReplicaIsStaleUntilItsNextQuorumRead(t *testing.T) {
	for name, pause := range map[string]struct{ duringRead, afterRead time.Duration }{
		"during a read": {duringRead: maxRevocationDelay},
		"between reads": {afterRead: maxRevocationDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			local := &replica{group: &switchableGroup{readDuration: pause.duringRead}}
			testcheck.RequireNoError(t, local.synchronize(t.Context()))
			time.Sleep(pause.afterRead)
			if err := local.checkFresh(); !errors.Is(err, rpcerror.ErrUnavailable) {
				t.Errorf("checkFresh returned %v after a pause %s, expected %v", err, name, rpcerror.ErrUnavailable)
			}
		})
	}
}
