package inspect

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/ranking"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/cli/adminaction"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type deletedObject struct {
	Object string `json:"object"`
	Size   uint64 `json:"size"`
}

func newDeleteLostCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-lost BUCKET/KEY [VERSION_ID]",
		Short: "Delete an object that is permanently lost, without the customer's key",
		Long: "Delete an object that is permanently lost, without the customer's key.\n\n" +
			"It reads the pieces, and refuses an object that is readable, or may be after a reconciliation or the\n" +
			"return of its nodes. \"nimbara admin node retire\" declares that offline nodes will not return.",
		Args: cobra.RangeArgs(1, 2),
	}
	isConfirmed := command.Flags().Bool("yes", false, "delete the object")
	ignoresUnknownNodes := addUnknownNodesFlag(command)
	return bindAction(command, func(ctx context.Context, cluster cluster, arguments []string) (deletedObject, error) {
		return cluster.deleteLostObject(ctx, arguments, *isConfirmed, *ignoresUnknownNodes)
	}, func(deleted deletedObject) []string {
		return []string{fmt.Sprintf("Deleted %q (%s).", deleted.Object, humanize.Bytes(deleted.Size))}
	})
}

func (cluster cluster) deleteLostObject(ctx context.Context, arguments []string, isConfirmed, ignoresUnknownNodes bool,
) (deletedObject, error) {
	name := arguments[0]
	location, err := cluster.locateObject(ctx, arguments)
	if err != nil {
		return deletedObject{}, err
	}
	if err := cluster.checkRouteToNodes(ctx); err != nil {
		return deletedObject{}, err
	}
	object, invalidPieces, err := cluster.findInvalidPieces(ctx, location)
	if err != nil {
		return deletedObject{}, err
	}
	answeringAliases, err := cluster.findAnsweringNodes(ctx)
	if err != nil {
		return deletedObject{}, err
	}
	unknownNodesError := cluster.checkUnknownNodes(ctx, ignoresUnknownNodes)
	isDryRun := !isConfirmed || unknownNodesError != nil
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	_, err = router.CallMethod(ctx, cluster.coordinators, location.group,
		shardpb.NewLostObjectsClient, shardpb.LostObjectsClient.DeleteLostObject,
		&shardpb.DeleteLostObjectRequest{
			BucketId: uint64(location.bucket), Key: location.key, Version: object.Version, IsDryRun: isDryRun,
			InvalidPieces: invalidPieces, AnsweringAliases: answeringAliases, VersionId: location.versionID,
		})
	err = cmp.Or(err, unknownNodesError)
	if err == nil && !isConfirmed {
		err = adminaction.NewUnconfirmedError(
			fmt.Sprintf("this would delete all %s of %q, also its readable segments",
				humanize.Bytes(object.Size), name),
		)
	}
	return deletedObject{Object: name, Size: object.Size}, err
}

// findInvalidPieces reads the object's unrecoverable segments. It returns the missing and corrupt pieces of the
// one with the fewest pieces left, or nil if none has any.
func (cluster cluster) findInvalidPieces(ctx context.Context, location objectLocation,
) (object *shardpb.GetObjectSegmentsResponse, worst *shardpb.InvalidPieces, err error) {
	config, stop := cluster.startVerifier(ctx, verify.DefaultNodeTimeout)
	defer stop()
	view, _ := cluster.fleet.GetView()
	assessor := ranking.NewAssessor(view)
	var mutex sync.Mutex
	minRemainingCount := math.MaxInt
	config.ReportDefects = func(_ context.Context, _ []record.View, segments []verify.Defects) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, defects := range segments {
			invalid, remainingCount := convertDefects(defects, view.Nodes)
			if len(invalid.Aliases) > 0 && remainingCount < minRemainingCount {
				worst = invalid
				minRemainingCount = remainingCount
			}
		}
		return nil
	}
	_, err = verify.VerifySegments(ctx, config, func(ctx context.Context, visit func([]record.View) error) (err error) {
		object, err = cluster.visitObjectSegments(ctx, location, func(page []record.View) error {
			return visit(slices.DeleteFunc(page, func(segment record.View) bool {
				return assessor.AssessRecord(segment).Counts.Retrievable >= ids.RequiredPieces
			}))
		})
		return err
	})
	return object, worst, err
}

// convertDefects also estimates the pieces that remain. The coordinator decides about their loss.
func convertDefects(defects verify.Defects, nodes *fleet.Table) (invalid *shardpb.InvalidPieces, remainingCount int) {
	id := defects.Segment.GetID()
	invalid = &shardpb.InvalidPieces{SegmentId: id[:]}
	for number := range ids.PieceNumber(ids.TotalPieces) {
		slot := defects.Segment.GetSlot(number)
		switch {
		case slices.Contains(defects.Invalid, number):
			invalid.Aliases = append(invalid.Aliases, uint32(slot.Alias))
		case slot.IsEmpty(), slices.Contains(defects.Unread, number) && nodes.GetFacts(slot.Alias).IsFinal():
		default:
			remainingCount++
		}
	}
	return invalid, remainingCount
}
