package storagenode

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// gatedDisk serves one request at a time, in arrival order.
type gatedDisk struct {
	gate        priorityGate
	serviceTime time.Duration

	mutex  sync.Mutex
	idleAt time.Time
}

func (disk *gatedDisk) serveRequest(ctx context.Context, priority piecerpc.Priority) {
	if !disk.gate.enterRequest(ctx, priority) {
		return
	}
	defer disk.gate.leaveRequest(priority)
	disk.mutex.Lock()
	disk.idleAt = time.Now().Add(max(time.Until(disk.idleAt), 0) + disk.serviceTime)
	delay := time.Until(disk.idleAt)
	disk.mutex.Unlock()
	time.Sleep(delay)
}

// startClients returns the number of requests that clientCount loops have completed.
func (disk *gatedDisk) startClients(t *testing.T, priority piecerpc.Priority, clientCount int) *atomic.Int64 {
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	servedCount := new(atomic.Int64)
	for range clientCount {
		clients.Go(func() {
			for t.Context().Err() == nil {
				disk.serveRequest(t.Context(), priority)
				servedCount.Add(1)
			}
		})
	}
	return servedCount
}

func TestForegroundRequestPassesTheBackgroundQueue(t *testing.T) {
	for _, serviceTime := range []time.Duration{200 * time.Microsecond, 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			disk := &gatedDisk{serviceTime: serviceTime}
			disk.serveRequest(t.Context(), piecerpc.Foreground)
			servedCount := disk.startClients(t, piecerpc.Background, 64)
			startedAt := time.Now()
			const requestCount = 20
			for range requestCount {
				time.Sleep(33 * time.Millisecond)
				sentAt := time.Now()
				disk.serveRequest(t.Context(), piecerpc.Foreground)
				if latency, limit := time.Since(sentAt), 2*serviceTime+maxQueueDuration; latency > limit {
					t.Fatalf("a foreground request of %s took %s, expected at most %s", serviceTime, latency, limit)
				}
			}
			busyTime := time.Duration(servedCount.Load()+requestCount) * serviceTime
			if elapsed := time.Since(startedAt); busyTime < elapsed*95/100 {
				t.Errorf("the disk was busy for %s of %s, expected 95%%", busyTime, elapsed)
			}
		})
	}
}

func TestBackgroundKeepsAShareOfASaturatedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &gatedDisk{serviceTime: 10 * time.Millisecond}
		foregroundCount := disk.startClients(t, piecerpc.Foreground, 1)
		backgroundCount := disk.startClients(t, piecerpc.Background, 64)
		time.Sleep(10 * time.Second)
		if foregroundCount.Load() < 450 || backgroundCount.Load() < 100 {
			t.Errorf("the disk served %d foreground and %d background requests, expected at least 450 and 100",
				foregroundCount.Load(), backgroundCount.Load())
		}
	})
}

func TestCanceledBackgroundRequestNeverReachesTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate priorityGate
		gate.enterRequest(t.Context(), piecerpc.Background)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		gate.enterRequest(t.Context(), piecerpc.Foreground)
		if gate.enterRequest(ctx, piecerpc.Background) || gate.backgroundCount != 1 || gate.waiters.Len() != 0 {
			t.Errorf("the gate has %d requests and %d waiters after a cancellation, expected 1 and 0",
				gate.backgroundCount, gate.waiters.Len())
		}
	})
}

func TestBackgroundAloneLetsTheDiskOrderItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &gatedDisk{serviceTime: 10 * time.Millisecond}
		disk.startClients(t, piecerpc.Background, 64)
		time.Sleep(time.Second)
		synctest.Wait()
		disk.gate.mutex.Lock()
		defer disk.gate.mutex.Unlock()
		if count := disk.gate.backgroundCount; count != maxBackgroundCount {
			t.Errorf("%d background requests are in progress, expected %d", count, maxBackgroundCount)
		}
	})
}
