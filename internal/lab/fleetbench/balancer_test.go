package fleetbench

import (
	"context"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/lab/workload"
)

type deleteStore struct {
	workload.Store
	onDelete func() error
}

func (store deleteStore) Delete(context.Context, string, string) error { return store.onDelete() }

func TestBalancerAvoidsABusyStoreAndNeverRetries(t *testing.T) {
	errRefused := errors.New("refused")
	var requestCounts [3]int
	var stores []workload.Store
	for index := range requestCounts {
		stores = append(stores, deleteStore{onDelete: func() error { requestCounts[index]++; return errRefused }})
	}
	balanced := newBalancer(stores)
	busyIndex := balanced.startRequest()
	for range 200 {
		if err := balanced.Delete(t.Context(), "bucket", "key"); !errors.Is(err, errRefused) {
			t.Fatalf("Delete returned %v, expected %v", err, errRefused)
		}
	}
	second, third := requestCounts[(busyIndex+1)%3], requestCounts[(busyIndex+2)%3]
	if requestCounts[busyIndex] != 0 || second == 0 || third == 0 || second+third != 200 {
		t.Errorf("the stores received %v requests, expected 200 on both stores other than %d", requestCounts, busyIndex)
	}
}
