package repair

import (
	"maps"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// trafficRetention is the time for which the totals of a silent lease are kept.
const trafficRetention = time.Minute

type byteCounts struct{ read, written uint64 }

type leaseTraffic struct {
	byteCounts
	updatedAt time.Time
}

// trafficMeter turns the cumulative totals of leases into the shard's byte counters.
// The counters advance as workers transfer, and are replicated with the next commit.
type trafficMeter struct {
	mutex  sync.Mutex
	total  byteCounts
	leases map[uint64]leaseTraffic
	// unreplicated is the part of total that no command has carried yet.
	unreplicated byteCounts
}

func newTrafficMeter(replicated metadata.RepairCounters) *trafficMeter {
	return &trafficMeter{
		total:  byteCounts{replicated.BytesRead, replicated.BytesWritten},
		leases: map[uint64]leaseTraffic{},
	}
}

// recordTraffic counts the growth of a lease's totals. The first report of a lease sets
// its origin, because a previous leader may have counted those bytes.
func (meter *trafficMeter) recordTraffic(traffic *repairpb.Traffic, now time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	previous, found := meter.leases[traffic.GetLeaseId()]
	next := byteCounts{max(previous.read, traffic.GetBytesRead()), max(previous.written, traffic.GetBytesWritten())}
	meter.leases[traffic.GetLeaseId()] = leaseTraffic{byteCounts: next, updatedAt: now}
	if found {
		for _, counts := range []*byteCounts{&meter.total, &meter.unreplicated} {
			counts.read += next.read - previous.read
			counts.written += next.written - previous.written
		}
	}
}

func (meter *trafficMeter) takeUnreplicated() (counts byteCounts) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	counts = meter.unreplicated
	meter.unreplicated = byteCounts{}
	return counts
}

func (meter *trafficMeter) getTotal() byteCounts {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	return meter.total
}

func (meter *trafficMeter) expireLeases(now time.Time) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	maps.DeleteFunc(meter.leases, func(_ uint64, lease leaseTraffic) bool {
		return now.Sub(lease.updatedAt) > trafficRetention
	})
}
