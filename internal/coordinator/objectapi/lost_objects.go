package objectapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

var errObjectNotLost = rpcerror.Define(codes.FailedPrecondition, "OBJECT_NOT_LOST",
	"the object is not permanently lost")

var errObjectReplaced = fmt.Errorf("%w: it has just been overwritten", errObjectNotLost)

// lostObjectService implements shardpb.LostObjectsServer.
type lostObjectService struct {
	shardpb.UnimplementedLostObjectsServer
	server *Server
}

func (service *lostObjectService) DeleteLostObject(
	ctx context.Context, request *shardpb.DeleteLostObjectRequest,
) (*shardpb.DeleteLostObjectResponse, error) {
	if len(request.GetVersion()) == 0 {
		return nil, newArgumentError("version is empty, expected that of GetObjectSegments")
	}
	target := scope{bucket: ids.BucketID(request.GetBucketId()), keys: []string{request.GetKey()}}
	var err error
	target.shard, err = locateKeys(target.bucket, target.keys, service.server.config.Groups.GetShardCount())
	if err != nil {
		return nil, err
	}
	target.group, err = service.server.getLedGroup(uint32(target.shard))
	if err != nil {
		return nil, err
	}
	response := &shardpb.DeleteLostObjectResponse{}
	versionID, err := service.findLostVersion(ctx, target, request)
	if errors.Is(err, objecterror.ErrObjectNotFound) || errors.Is(err, objecterror.ErrVersionNotFound) {
		return response, nil // An earlier attempt of this call may have deleted it.
	}
	if err != nil || request.GetIsDryRun() {
		return response, err
	}
	return response, service.deleteVersion(ctx, target, versionID, request.GetVersion())
}

// deleteVersion destroys the version of target's key that has versionID, if its Object.version is version.
func (service *lostObjectService) deleteVersion(ctx context.Context, target scope, versionID string, version []byte,
) error {
	keepsNullVersion := target.group.GetFeatureVersion() >= feature.Version5
	if !keepsNullVersion {
		if err := checkNullVersionSurvives(ctx, target, version); err != nil {
			return err
		}
	}
	// The condition keeps an object that the customer has uploaded again since the check. The first target adds
	// a delete marker if the version is current, so that the second does not make an older one current.
	conditions := &metadatapb.Conditions{IfVersion: version}
	deletion := &shardpb.DeleteObjects{Targets: []*shardpb.DeleteObjects_Target{
		{Key: target.keys[0], Conditions: conditions, KeepsNullVersion: keepsNullVersion},
		{
			Key: target.keys[0], Conditions: conditions, VersionId: convertVersionID(versionID, target),
			BypassesGovernance: target.group.GetFeatureVersion() >= feature.Version4,
		},
	}}
	issued, _ := service.server.newTicket(mutationTicket, 0, target)
	mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: deletion}}
	result, err := proposeMutation(ctx, target, issued, mutation)
	hasOutcome := func(outcome metadatapb.DeleteOutcome) bool {
		return slices.Contains(result.GetOutcomes(), byte(outcome))
	}
	if hasOutcome(metadatapb.DeleteOutcome_DELETE_OUTCOME_LOCKED) {
		return fmt.Errorf("the lost version stays as a noncurrent one: %w", objecterror.ErrObjectLocked)
	}
	if hasOutcome(metadatapb.DeleteOutcome_DELETE_OUTCOME_PRECONDITION_FAILED) &&
		!hasOutcome(metadatapb.DeleteOutcome_DELETE_OUTCOME_DELETED) {
		return errObjectReplaced
	}
	return err
}

// checkNullVersionSurvives refuses to delete the current version of a key that has another, null version. Below
// feature.Version5, the delete marker would destroy that one if versioning is suspended by then.
func checkNullVersionSurvives(ctx context.Context, target scope, version []byte) error {
	return target.group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
		null, err := metadata.ReadVersion(store, target.bucket, target.keys[0], versionid.Null)
		if errors.Is(err, objecterror.ErrVersionNotFound) || null.IsCurrent || null.Info.GetIsDeleteMarker() {
			return nil
		}
		latest, latestError := metadata.ReadVersion(store, target.bucket, target.keys[0], "")
		if err := cmp.Or(err, latestError); err != nil || !bytes.Equal(latest.Info.GetVersion(), version) {
			return err
		}
		return feature.Require("keeping the null version of the key", feature.Version5, feature.Version4)
	})
}

// findLostVersion returns the version ID of the object of request, and the result of checkObjectLost.
func (service *lostObjectService) findLostVersion(
	ctx context.Context, target scope, request *shardpb.DeleteLostObjectRequest,
) (versionID string, err error) {
	config := &service.server.config
	if err := config.SynchronizeControl(ctx); err != nil {
		return "", err
	}
	assessor := config.NewLossAssessor(request.GetAnsweringAliases())
	snapshot, err := target.group.OpenSnapshot(ctx)
	if err != nil {
		return "", err
	}
	defer snapshot.Close()
	object, err := service.server.readVersion(snapshot, request, readOptions{})
	if err != nil {
		return "", err
	}
	return cmp.Or(object.Info.GetVersionId(), versionid.Null), checkObjectLost(object, assessor, request)
}

// checkObjectLost returns errObjectNotLost unless assessor finds too few pieces of a segment.
func checkObjectLost(
	object metadata.Object, assessor *control.LossAssessor, request *shardpb.DeleteLostObjectRequest,
) error {
	if !bytes.Equal(object.Info.GetVersion(), request.GetVersion()) {
		return errObjectReplaced
	}
	minPieceCount := ids.TotalPieces
	err := object.VisitSegments(func(segment record.View) error {
		var holders record.Holders
		segment.ReadHolders(&holders)
		var invalidAliases []uint32
		if id := segment.GetID(); bytes.Equal(id[:], request.GetInvalidPieces().GetSegmentId()) {
			invalidAliases = request.GetInvalidPieces().GetAliases()
		}
		minPieceCount = min(minPieceCount, assessor.CountRemainingPieces(&holders, invalidAliases))
		return nil
	})
	switch unlistedCount := assessor.CountUnlistedNodes(); {
	case err != nil || minPieceCount < ids.RequiredPieces:
		return err
	case minPieceCount-unlistedCount < ids.RequiredPieces:
		return fmt.Errorf("%w: %d nodes that are neither reconciled nor retired may hold pieces of it",
			errObjectNotLost, unlistedCount)
	default:
		return fmt.Errorf("%w: each segment has at least %d pieces that nodes serve, or may serve unless retired",
			errObjectNotLost, minPieceCount)
	}
}
