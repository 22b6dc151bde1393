package objectapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/controlerror"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// maxPageSegments keeps a page of records at about 1 MB.
	maxPageSegments = 2048
	// maxPageScannedRows keeps a filtered page at about 100 ms.
	maxPageScannedRows = 250_000
	// maxPageObjects keeps a page of objects with the longest keys at about 2 MB.
	maxPageObjects = 2048
)

// errStopScan ends a scan early.
var errStopScan = errors.New("scan stopped")

// inspectionService implements shardpb.InspectionServer.
type inspectionService struct {
	shardpb.UnimplementedInspectionServer
	server      *Server
	riskIndexes riskIndexCache
	// objectCounters maps a shard number to its *objectCounter.
	objectCounters sync.Map
}

func (service *inspectionService) ResolveBucket(
	ctx context.Context, request *shardpb.ResolveBucketRequest,
) (*shardpb.ResolveBucketResponse, error) {
	config := &service.server.config
	return readGroup(
		ctx,
		config.Groups.GetGroup(ids.ControlGroup),
		func(kv.Reader) (*shardpb.ResolveBucketResponse, error) {
			bucket := config.Catalog.FindBucket(request.GetName())
			if bucket == nil {
				return nil, fmt.Errorf("bucket %q: %w", request.GetName(), controlerror.ErrBucketNotFound)
			}
			return &shardpb.ResolveBucketResponse{BucketId: bucket.GetId()}, nil
		},
	)
}

func exportRecord(view record.View) *shardpb.SegmentRecord {
	id := view.GetID()
	return &shardpb.SegmentRecord{SegmentId: id[:], Record: view.EncodeWithoutKey()}
}

func (service *inspectionService) ScanSegments(
	ctx context.Context, request *shardpb.ScanSegmentsRequest,
) (*shardpb.ScanSegmentsResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	bucket := ids.BucketID(request.GetBucketId())
	fraction := request.GetSampleFraction()
	if isInRange := fraction > 0 && fraction <= 1; !isInRange {
		return nil, newArgumentError("sample_fraction is %v, expected above 0 and at most 1", fraction)
	}
	return readGroup(ctx, group, func(store kv.Reader) (*shardpb.ScanSegmentsResponse, error) {
		response := &shardpb.ScanSegmentsResponse{}
		var err error
		response.NextCursor, err = scanSegmentPage(ctx, store, request.GetCursor(), func(view record.View) bool {
			if (bucket == 0 || view.GetBucket() == bucket) && rand.Float64() < fraction {
				response.Segments = append(response.Segments, exportRecord(view))
			}
			return len(response.GetSegments()) < maxPageSegments
		})
		return response, err
	})
}

// scanSegmentPage visits up to maxPageScannedRows segments from cursor on, while visit returns
// true. nextCursor is empty after the last segment.
func scanSegmentPage(
	ctx context.Context, store kv.Reader, cursor []byte, visit func(record.View) bool,
) (nextCursor []byte, err error) {
	yielder := processlimit.NewYielder()
	scannedCount := 0
	hasRoom := true
	err = metadata.ScanSegmentRange(store, cursor, nil, func(view record.View) error {
		if scannedCount == maxPageScannedRows || !hasRoom {
			id := view.GetID()
			nextCursor = id[:]
			return errStopScan
		}
		scannedCount++
		hasRoom = visit(view)
		return yielder.CountRow(ctx)
	})
	if errors.Is(err, errStopScan) {
		err = nil
	}
	return nextCursor, err
}

func (service *inspectionService) GetObjectSegments(
	ctx context.Context, request *shardpb.GetObjectSegmentsRequest,
) (*shardpb.GetObjectSegmentsResponse, error) {
	bucket := ids.BucketID(request.GetBucketId())
	shard, err := locateKeys(bucket, []string{request.GetKey()}, service.server.config.Groups.GetShardCount())
	if err != nil {
		return nil, err
	}
	return readGroup(
		ctx,
		service.server.config.Groups.GetGroup(shard.Group()),
		func(store kv.Reader) (*shardpb.GetObjectSegmentsResponse, error) {
			object, err := service.server.readVersion(store, request, readOptions{expectedVersion: request.GetVersion()})
			if err != nil {
				return nil, err
			}
			response := &shardpb.GetObjectSegmentsResponse{
				Version:    object.Info.GetVersion(),
				Size:       object.Info.GetSize(),
				NextOffset: request.GetOffset(),
			}
			for response.GetNextOffset() < response.GetSize() && len(response.GetSegments()) < maxPageSegments {
				view, offset, err := object.FindSegment(response.GetNextOffset())
				if err != nil {
					return nil, err
				}
				response.Segments = append(response.Segments, exportRecord(view))
				response.NextOffset = offset + uint64(view.GetPlaintextSize())
			}
			return response, nil
		},
	)
}

func (service *inspectionService) FindAtRiskObjects(
	ctx context.Context, request *shardpb.FindAtRiskObjectsRequest,
) (*shardpb.FindAtRiskObjectsResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	snapshot, err := group.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	view, err := applyAssumption(service.server.getView(), request.GetAssumption())
	if err != nil {
		return nil, err
	}
	assessor := ranking.NewAssessor(view)
	threshold := request.GetHealthThreshold()
	response := &shardpb.FindAtRiskObjectsResponse{}
	index, err := service.riskIndexes.getIndex(request, func() (riskIndex, error) {
		return buildRiskIndex(ctx, snapshot, assessor, threshold)
	})
	if err != nil || len(index) == 0 {
		return response, err
	}
	catalog := service.server.config.Catalog
	getAccountName := func(account ids.AccountID) string { return catalog.GetAccount(account).GetName() }
	response.NextCursor, err = metadata.ScanObjects(
		snapshot,
		request.GetCursor(),
		maxPageObjects,
		func(object metadata.Object) error {
			atRisk, err := assessObject(object, assessor, index)
			if atRisk.GetSize() > 0 && atRisk.GetMinHealth() < threshold {
				bucket := catalog.GetBucket(object.Bucket)
				atRisk.Bucket = bucket.GetName()
				atRisk.Account = getAccountName(ids.AccountID(bucket.GetAccountId()))
				response.Objects = append(response.Objects, atRisk)
			}
			return err
		},
	)
	if err != nil || len(response.NextCursor) > 0 {
		return response, err
	}
	return response, index.countUploads(snapshot, getAccountName, response)
}

// assessObject reads the records of an object with several segments, which were
// committed together and so are near each other in the store.
func assessObject(object metadata.Object, assessor *ranking.Assessor, index riskIndex) (*shardpb.AtRiskObject, error) {
	assessed := &shardpb.AtRiskObject{
		Key:            object.Info.GetKey(),
		Size:           object.Info.GetSize(),
		MinHealth:      ids.TotalPieces,
		MinRetrievable: ids.TotalPieces,
	}
	if object.Info.GetIsNoncurrent() {
		assessed.VersionId = cmp.Or(object.Info.GetVersionId(), versionid.Null)
	}
	if id, isSingle := object.GetSingleSegment(); isSingle {
		entry := index.findEntry(id)
		if entry == nil {
			return nil, nil
		}
		assessed.MinHealth = uint32(entry.health)
		assessed.MinRetrievable = uint32(entry.retrievable)
		return assessed, nil
	}
	return assessed, object.VisitSegments(func(view record.View) error {
		counts := assessor.AssessRecord(view).Counts
		assessed.MinHealth = min(assessed.GetMinHealth(), uint32(counts.Health))
		assessed.MinRetrievable = min(assessed.GetMinRetrievable(), uint32(counts.Retrievable))
		return nil
	})
}
