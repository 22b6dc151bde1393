package objectapi

import (
	"cmp"
	"context"

	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// validateLock accepts nil. Propose refuses unknown fields and enum values.
func validateLock(lock *metadatapb.Lock) error {
	retention := lock.GetRetention()
	hasMode := retention.GetMode() != metadatapb.RetentionMode_RETENTION_MODE_NONE
	until := retention.GetUntilUnixMillis()
	if hasMode != (until != 0) || until < 0 || until/1000 > objectlimit.MaxDateUnixSeconds {
		return newArgumentError("the retention has %s and until_unix_millis %d, expected both or neither, "+
			"and a date between 1970 and 9999", retention.GetMode(), until)
	}
	return nil
}

// LockObject implements metadatapb.MetadataServer. A lock adds a bounded number of bytes to an existing row,
// so an account at its quota can extend its retentions.
func (server *Server) LockObject(
	ctx context.Context, request *metadatapb.LockObjectRequest,
) (*metadatapb.LockObjectResponse, error) {
	scope, issued, err := server.authorizeMutation(ctx, request, controlapi.AccessWrite)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(validateLock(request.GetLock()), versionid.Validate(request.GetVersionId())); err != nil {
		return nil, err
	}
	operation := &shardpb.Mutation_LockObject{LockObject: &shardpb.LockObject{
		VersionId: request.GetVersionId(), Lock: request.GetLock(), BypassesGovernance: request.GetBypassesGovernance(),
	}}
	result, err := proposeBeforeDeadline(ctx, scope, issued, request, &shardpb.Mutation{Operation: operation})
	if err != nil {
		return nil, err
	}
	return &metadatapb.LockObjectResponse{Object: result.GetObject()}, nil
}

func (service *shardService) GetLockDuration(
	ctx context.Context, request *shardpb.GetLockDurationRequest,
) (*shardpb.GetLockDurationResponse, error) {
	group, err := service.server.getLedGroup(request.GetShard())
	if err != nil {
		return nil, err
	}
	response := &shardpb.GetLockDurationResponse{}
	err = group.Read(ctx, func(store kv.Reader, now clustertime.Time) error {
		for _, bucket := range request.GetBucketIds() {
			duration, err := metadata.ReadLockDuration(store, ids.BucketID(bucket), group.GetConfirmedWallTime().UnixNano(), now)
			if err != nil {
				return err
			}
			response.RetentionMillis = max(response.RetentionMillis, duration.RetentionMillis)
			response.HasLegalHold = response.HasLegalHold || duration.HasLegalHold
		}
		return nil
	})
	return response, err
}
