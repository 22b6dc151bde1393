package objectapi

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleetwait"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

var errObjectNotLost = rpcerror.Define(codes.FailedPrecondition, "OBJECT_NOT_LOST",
	"the object is not permanently lost")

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
	err = service.checkObjectLost(ctx, target, request.GetVersion())
	if errors.Is(err, objecterror.ErrObjectChanged) {
		return response, nil
	}
	if err != nil || request.GetIsDryRun() {
		return response, err
	}
	// The condition keeps an object that the customer has uploaded again since the check.
	deletion := &shardpb.DeleteObjects{Targets: []*shardpb.DeleteObjects_Target{
		{Key: request.GetKey(), Conditions: &metadatapb.Conditions{IfVersion: request.GetVersion()}},
	}}
	issued, _ := service.server.newTicket(mutationTicket, 0, target)
	mutation := &shardpb.Mutation{Operation: &shardpb.Mutation_DeleteObjects{DeleteObjects: deletion}}
	_, err = proposeMutation(ctx, target, issued, mutation)
	return response, err
}

// checkObjectLost returns errObjectNotLost unless a segment of the object would be unrecoverable
// even if every node that has not left permanently served its piece.
func (service *lostObjectService) checkObjectLost(ctx context.Context, target scope, version []byte) error {
	snapshot, err := target.group.OpenSnapshot(ctx)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	object, err := readObjectVersion(snapshot, target.bucket, target.keys[0], version)
	if err != nil {
		return err
	}
	epoch, err := metadata.ReadFleetEpoch(snapshot)
	if err != nil {
		return err
	}
	view, err := fleetwait.WaitForEpoch(ctx, service.server.config.Fleet, epoch)
	if err != nil {
		return err
	}
	minPieceCount := ids.TotalPieces
	err = object.VisitSegments(func(segment record.View) error {
		var holders record.Holders
		segment.ReadHolders(&holders)
		minPieceCount = min(minPieceCount, countRemainingPieces(&holders, view.Nodes))
		return nil
	})
	if err == nil && minPieceCount >= ids.RequiredPieces {
		return fmt.Errorf("%w: each segment has at least %d pieces on nodes that are not retired or disqualified",
			errObjectNotLost, minPieceCount)
	}
	return err
}

// countRemainingPieces includes the lost slots of nodes whose fault may be temporary, because a
// later proof clears the flag.
func countRemainingPieces(holders *record.Holders, nodes *fleet.Table) (pieceCount int) {
	for _, alias := range holders.GetLostAliases() {
		facts := nodes.GetFacts(alias)
		if !facts.IsFinal() && facts.HasAny(fleet.Contained|fleet.Offline|fleet.Suspended) {
			pieceCount++
		}
	}
	for _, alias := range holders.GetAliases() {
		if !nodes.GetFacts(alias).IsFinal() {
			pieceCount++
		}
	}
	return pieceCount
}
