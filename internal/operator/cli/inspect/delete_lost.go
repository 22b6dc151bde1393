package inspect

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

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
		Use:   "delete-lost BUCKET/KEY",
		Short: "Delete an object that is permanently lost, without the customer's key",
		Long: "Delete an object that is permanently lost, without the customer's key.\n\n" +
			"It refuses an object that would be readable if its offline or suspended nodes returned.\n" +
			"\"nimbara admin node retire\" declares that offline nodes will not.",
		Args: cobra.ExactArgs(1),
	}
	isConfirmed := command.Flags().Bool("yes", false, "delete the object")
	return bindAction(command, func(ctx context.Context, cluster cluster, arguments []string) (deletedObject, error) {
		return cluster.deleteLostObject(ctx, arguments[0], *isConfirmed)
	}, func(deleted deletedObject) []string {
		return []string{fmt.Sprintf("Deleted %q (%s).", deleted.Object, humanize.Bytes(deleted.Size))}
	})
}

func (cluster cluster) deleteLostObject(ctx context.Context, name string, isConfirmed bool) (deletedObject, error) {
	location, err := cluster.locateObject(ctx, name)
	if err != nil {
		return deletedObject{}, err
	}
	object, err := verify.CallInspection(ctx, cluster.coordinators, location.group,
		shardpb.InspectionClient.GetObjectSegments,
		&shardpb.GetObjectSegmentsRequest{BucketId: uint64(location.bucket), Key: location.key})
	if err != nil {
		return deletedObject{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	_, err = router.CallMethod(ctx, cluster.coordinators, location.group,
		shardpb.NewLostObjectsClient, shardpb.LostObjectsClient.DeleteLostObject,
		&shardpb.DeleteLostObjectRequest{
			BucketId: uint64(location.bucket), Key: location.key, Version: object.Version, IsDryRun: !isConfirmed,
		})
	if err == nil && !isConfirmed {
		err = adminaction.NewUnconfirmedError(
			fmt.Sprintf("this would delete all %s of %q, also its readable segments",
				humanize.Bytes(object.Size), name),
		)
	}
	return deletedObject{Object: name, Size: object.Size}, err
}
