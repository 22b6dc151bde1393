package exit

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/repairpb"
)

// downloadCheckInterval spaces the scans of the retained segments while an exit waits for a download.
const downloadCheckInterval = 10 * time.Second

// retainedHolderCache has the ShardReport.RetainedHolderAliases of the reports that were requested at requestedAt.
type retainedHolderCache struct {
	// mutex is held during a fetch, which checkTimeout bounds.
	mutex       sync.Mutex
	aliases     map[ids.NodeAlias]bool
	requestedAt time.Time
}

// isAwaitedByDownload reports whether a download of a destroyed version may need alias. It returns false only by
// reports that were requested at notBefore or later.
func (monitor *Monitor) isAwaitedByDownload(
	ctx context.Context, cache *retainedHolderCache, alias ids.NodeAlias, notBefore time.Time,
) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	isRecentlyAwaited := cache.aliases[alias] && time.Since(cache.requestedAt) < downloadCheckInterval
	if isRecentlyAwaited || !cache.requestedAt.Before(notBefore) {
		return cache.aliases[alias], nil
	}
	requestedAt := time.Now()
	reports, err := monitor.config.FetchReports(ctx, &repairpb.GetShardReportRequest{IncludeRetainedHolders: true})
	if err != nil {
		return false, fmt.Errorf("list the holders of retained segments: %w", err)
	}
	cache.aliases = map[ids.NodeAlias]bool{}
	cache.requestedAt = requestedAt
	for _, report := range reports {
		for _, holder := range report.RetainedHolderAliases {
			cache.aliases[ids.NodeAlias(holder)] = true
		}
	}
	return cache.aliases[alias], nil
}
