package reconciliation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	abortTimeout = time.Minute
	// maxUnprovenSegments keeps a response below 1 MB.
	maxUnprovenSegments = 1024
)

// FindLostUploads implements restorepb.ReconciliationServer.
func (server *Server) FindLostUploads(ctx context.Context, request *restorepb.FindLostUploadsRequest,
) (*restorepb.FindLostUploadsResponse, error) {
	group, err := replication.GetShardGroup(server.Groups, request.Shard)
	if err != nil {
		return nil, err
	}
	if err := server.SynchronizeControl(ctx); err != nil {
		return nil, err
	}
	lossAssessor := server.Control.NewLossAssessor(request.AnsweringAliases)
	snapshot, err := group.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	view, _ := server.Control.GetView()
	assessor := ranking.NewAssessor(view)
	response := &restorepb.FindLostUploadsResponse{}
	invalidAliases := map[string][]uint32{}
	for _, invalid := range request.InvalidPieces {
		invalidAliases[string(invalid.SegmentId)] = invalid.Aliases
	}
	err = metadata.ScanUnfinishedUploads(snapshot, func(upload metadata.UnfinishedUpload) error {
		lost := &restorepb.LostUpload{Key: upload.Key, RemainingNanos: int64(upload.ExpiresAt.Sub(snapshot.Time()))}
		var bucketID ids.BucketID
		isPermanentlyLost := false
		var unproven *shardpb.SegmentRecord
		err := upload.VisitSegments(snapshot, func(segment record.View) error {
			bucketID = segment.GetBucket()
			var holders record.Holders
			segment.ReadHolders(&holders)
			if assessor.AssessHolders(&holders, segment.GetFlags()).Counts.Retrievable >= ids.RequiredPieces {
				return nil
			}
			lost.SegmentCount++
			id := segment.GetID()
			if lossAssessor.CountRemainingPieces(&holders, invalidAliases[string(id[:])]) < ids.RequiredPieces {
				isPermanentlyLost = true
			} else if unproven == nil && lossAssessor.CountRemainingPieces(&holders, listHolders(&holders)) < ids.RequiredPieces {
				unproven = &shardpb.SegmentRecord{SegmentId: id[:], Record: segment.EncodeWithoutKey()}
			}
			return nil
		})
		if err != nil || lost.SegmentCount == 0 {
			return err
		}
		response.TotalCount++
		if len(response.Uploads) < int(request.Limit) {
			bucket := server.Control.GetBucket(bucketID)
			lost.Bucket = bucket.GetName()
			lost.Account = server.Control.GetAccount(ids.AccountID(bucket.GetAccountId())).GetName()
			response.Uploads = append(response.Uploads, lost)
		}
		if request.Aborts && !isPermanentlyLost && unproven != nil && len(response.UnprovenSegments) < maxUnprovenSegments {
			response.UnprovenSegments = append(response.UnprovenSegments, unproven)
		}
		if !request.Aborts || !isPermanentlyLost {
			return nil
		}
		_, err = metadata.Propose(ctx, group, newAbortCommand(group, ids.ShardID(request.Shard), bucketID, upload))
		if errors.Is(err, objecterror.ErrPreconditionFailed) {
			return nil // A part has arrived since the snapshot, and may have replaced the lost one.
		}
		response.AbortedCount++
		if errors.Is(err, objecterror.ErrUploadNotFound) {
			return nil
		}
		return err
	})
	return response, err
}

func listHolders(holders *record.Holders) (aliases []uint32) {
	for _, alias := range slices.Concat(holders.GetAliases(), holders.GetLostAliases()) {
		aliases = append(aliases, uint32(alias))
	}
	return aliases
}

func newAbortCommand(group replication.Group, shard ids.ShardID, bucket ids.BucketID, upload metadata.UnfinishedUpload,
) *shardpb.Command {
	if upload.StreamID != nil {
		abort := &shardpb.AbortStream{StreamId: upload.StreamID}
		return &shardpb.Command{Command: &shardpb.Command_AbortStream{AbortStream: abort}}
	}
	abort := &shardpb.AbortUpload{UploadId: upload.UploadID}
	if group.GetFeatureVersion() >= feature.Version5 {
		abort.ExpectedExpiresAt = int64(upload.ExpiresAt)
	}
	now := group.GetTime()
	id := ids.NewSegmentID(shard, now)
	return &shardpb.Command{Command: &shardpb.Command_Mutation{Mutation: &shardpb.Mutation{
		Id:        id[:],
		Deadline:  int64(now.Add(abortTimeout)),
		BucketId:  uint64(bucket),
		Key:       upload.Key,
		Operation: &shardpb.Mutation_AbortUpload{AbortUpload: abort},
	}}}
}
