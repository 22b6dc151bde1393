package client

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestConcurrentCloseWaitsForTheFirst(t *testing.T) {
	client := startFakeCluster(t, 0).newClient(t)
	shared := client.shared
	// The task outlasts a second Close that does not wait.
	taskContext, endTask := context.WithCancel(t.Context())
	shared.runInBackground("task", func(context.Context) error { return poll.SleepFor(taskContext, time.Second) })
	var firstClose sync.WaitGroup
	firstClose.Go(func() { _ = client.WithCredentials(Credentials{}).Close() })
	defer firstClose.Wait()
	defer endTask()
	testcheck.WaitUntil(t, "the start of the first Close", func() bool {
		shared.mutex.RLock()
		defer shared.mutex.RUnlock()
		return shared.isClosed
	})
	testcheck.RequireNoError(t, client.Close())
	if _, err := client.GetBucket(t.Context(), testBucket); !errors.Is(err, ErrClosed) {
		t.Errorf("GetBucket after the second Close returned %v, expected %v", err, ErrClosed)
	}
}
