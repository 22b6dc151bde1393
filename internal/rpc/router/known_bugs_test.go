package router

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

func TestTrialRestoreIsNotFollowedWhileNoLiveCoordinatorAnswers(t *testing.T) {
	cluster, _ := startFakeCluster(t)
	cluster.setState("a", "a")
	cluster.mutex.Lock()
	cluster.restored = "c"
	cluster.mutex.Unlock()
	cluster.isTrial.Store(true)
	frozenAddress := cluster.members[0].Address
	trialAddress := cluster.members[2].Address
	router, err := New(Config{Addresses: []string{frozenAddress, trialAddress}, TLS: cluster.clientTLS})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, router.Close()) })

	errTrialFollowed := errors.New("the router follows the trial restore")
	testcheck.ExpectFailure(t, testcheck.KnownBug{Name: "operator-1", Symptom: errTrialFollowed}, func() error {
		err := callLeader(t.Context(), router, "", time.Minute)
		if callCount := cluster.restoredCallCount.Load(); callCount > 0 {
			return fmt.Errorf("%w: its call count is %d, expected 0", errTrialFollowed, callCount)
		}
		if errors.Is(err, rpcerror.ErrUnavailable) {
			return nil
		}
		return err
	})
}
