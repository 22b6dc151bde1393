package events

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication"
)

type switchableGroup struct {
	replication.Group
	currentErr error
}

func (group *switchableGroup) CheckCurrent() error { return group.currentErr }

func TestOnlyACurrentReplicaExportsThePendingEvents(t *testing.T) {
	group := &switchableGroup{currentErr: &replication.NotLeaderError{}}
	registry := prometheus.NewRegistry()
	registry.MustRegister((&Service{State: &State{}, Group: group}).NewCollector())
	for expectedCount, currentErr := range []error{group.currentErr, nil} {
		group.currentErr = currentErr
		families, err := registry.Gather()
		testcheck.RequireNoError(t, err)
		if len(families) != expectedCount {
			t.Errorf("%d metrics are exported while CheckCurrent returns %v, expected %d", len(families), currentErr, expectedCount)
		}
	}
}
