package reconciliation

import (
	"context"

	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/bucketconfig"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// controlHistory changes whenever the control group may have lost entries.
type controlHistory struct {
	incarnation   ids.Incarnation
	recoveryEpoch uint64
}

func (server *Server) getControlHistory() controlHistory {
	return controlHistory{incarnation: server.Control.GetIncarnation(), recoveryEpoch: server.Control.GetRecoveryEpoch()}
}

// reconcileConfigurations reports to the control group each configuration of group that it has lost. The control
// group then publishes the result to every shard.
func (server *Server) reconcileConfigurations(ctx context.Context, group replication.Group) error {
	if err := server.SynchronizeControl(ctx); err != nil {
		return err
	}
	var adoptions []*controlpb.AdoptBucketConfiguration
	err := group.Read(ctx, func(store kv.Reader, _ clustertime.Time) error {
		return metadata.ScanConfigurations(store, func(id ids.BucketID, configuration *metadatapb.BucketConfiguration) {
			if bucket := server.Control.GetBucket(id); bucket != nil && !bucketconfig.IsCovered(bucket.Configuration, configuration) {
				adoptions = append(adoptions, &controlpb.AdoptBucketConfiguration{BucketId: uint64(id), Configuration: configuration})
			}
		})
	})
	if err != nil {
		return err
	}
	for _, adoption := range adoptions {
		operation := &controlpb.Command_AdoptBucketConfiguration{AdoptBucketConfiguration: adoption}
		if err := server.ProposeControl(ctx, &controlpb.Command{Operation: operation}); err != nil {
			return err
		}
	}
	return nil
}
