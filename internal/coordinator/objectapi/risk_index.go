package objectapi

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// riskIndexIdleTimeout frees the index of a report that was abandoned.
const riskIndexIdleTimeout = 30 * time.Second

// riskIndex lists the segments of a shard that were below a health threshold in one
// scan, in order of ID. It replaces a random read per object in a report of at-risk objects.
type riskIndex []riskEntry

type riskEntry struct {
	id                  ids.SegmentID
	health, retrievable uint8
}

func buildRiskIndex(
	ctx context.Context, store kv.Reader, assessor *ranking.Assessor, threshold uint32,
) (index riskIndex, err error) {
	yielder := processlimit.NewYielder()
	err = metadata.ScanSegments(store, func(view record.View) error {
		if counts := assessor.AssessRecord(view).Counts; uint32(counts.Health) < threshold {
			index = append(index, riskEntry{view.GetID(), uint8(counts.Health), uint8(counts.Retrievable)})
		}
		return yielder.CountRow(ctx)
	})
	return index, err
}

// findEntry returns nil for a segment that was not at risk, or did not exist, in the scan.
func (index riskIndex) findEntry(id ids.SegmentID) *riskEntry {
	position, found := slices.BinarySearchFunc(index, id, func(entry riskEntry, id ids.SegmentID) int {
		return bytes.Compare(entry.id[:], id[:])
	})
	if !found {
		return nil
	}
	return &index[position]
}

// countUploads sets the counts of unfinished uploads in response.
func (index riskIndex) countUploads(
	store kv.Reader, getAccountName func(ids.AccountID) string, response *shardpb.FindAtRiskObjectsResponse,
) error {
	countsByAccount := map[ids.AccountID]*shardpb.AccountUploads{}
	return metadata.ScanUnfinishedUploads(store, func(upload metadata.UnfinishedUpload) error {
		isAtRisk, isLost := false, false
		var account ids.AccountID
		err := upload.VisitSegments(store, func(view record.View) error {
			if entry := index.findEntry(view.GetID()); entry != nil {
				isAtRisk = true
				account = view.GetAccount()
				isLost = isLost || entry.retrievable < ids.RequiredPieces
			}
			return nil
		})
		if err != nil || !isAtRisk {
			return err
		}
		counts := countsByAccount[account]
		if counts == nil {
			counts = &shardpb.AccountUploads{Account: getAccountName(account)}
			countsByAccount[account] = counts
			response.AccountUploads = append(response.AccountUploads, counts)
		}
		response.AtRiskUploadCount++
		counts.AtRiskCount++
		if isLost {
			response.LostUploadCount++
			counts.LostCount++
		}
		return nil
	})
}

// riskIndexCache keeps the index of each report in progress between its pages.
type riskIndexCache struct {
	// indexes maps the result of getRiskIndexKey to a *cachedRiskIndex.
	indexes sync.Map
}

type cachedRiskIndex struct {
	index  riskIndex
	expiry *time.Timer
}

func getRiskIndexKey(request *shardpb.FindAtRiskObjectsRequest) string {
	return fmt.Sprint(request.GetShard(), request.GetHealthThreshold(),
		request.GetAssumption())
}

// getIndex calls build for the first page of a report, and for a later one if the
// index has expired or was built by another coordinator.
func (cache *riskIndexCache) getIndex(
	request *shardpb.FindAtRiskObjectsRequest, build func() (riskIndex, error),
) (riskIndex, error) {
	key := getRiskIndexKey(request)
	if value, found := cache.indexes.Load(key); found && len(request.GetCursor()) > 0 {
		cached := value.(*cachedRiskIndex)
		cached.expiry.Reset(riskIndexIdleTimeout)
		return cached.index, nil
	}
	index, err := build()
	if err != nil {
		return nil, err
	}
	cached := &cachedRiskIndex{index: index}
	cached.expiry = time.AfterFunc(riskIndexIdleTimeout, func() { cache.indexes.CompareAndDelete(key, cached) })
	cache.indexes.Store(key, cached)
	return index, nil
}
