package objectapi

import (
	"context"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// countLifetimeFactor times the work duration of a count is its lifetime. It limits the counting
// of a shard to 0.2% of a core.
const countLifetimeFactor = 500

// objectCounter caches the number of objects in one shard.
type objectCounter struct {
	// mutex is held during a count, so that concurrent callers share its result.
	mutex       sync.Mutex
	objectCount uint64
	expiresAt   time.Time
}

// CountObjects completes a count even if ctx ends, so that a later call is answered at once.
func (service *inspectionService) CountObjects(
	ctx context.Context, request *shardpb.CountObjectsRequest,
) (*shardpb.CountObjectsResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	stored, _ := service.objectCounters.LoadOrStore(request.GetShard(), &objectCounter{})
	counter := stored.(*objectCounter)
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if time.Now().After(counter.expiresAt) {
		snapshot, err := group.OpenSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		yielder := processlimit.NewYielder()
		objectCount, err := metadata.CountObjects(context.WithoutCancel(ctx), snapshot, yielder)
		if err != nil {
			return nil, err
		}
		counter.objectCount = objectCount
		counter.expiresAt = time.Now().Add(countLifetimeFactor * yielder.GetWorkDuration())
	}
	return &shardpb.CountObjectsResponse{ObjectCount: counter.objectCount}, nil
}
