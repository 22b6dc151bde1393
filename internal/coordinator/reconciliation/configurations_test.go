package reconciliation

import (
	"context"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coordinator/metadata"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

type configuration = metadatapb.BucketConfiguration

func (f fixture) configureShard(bucket uint64, proposed *configuration) (inForce *configuration) {
	command := &shardpb.ConfigureBucket{BucketId: bucket, Configuration: proposed}
	f.proposeShard(&shardpb.Command{Command: &shardpb.Command_ConfigureBucket{ConfigureBucket: command}})
	testcheck.RequireNoError(f.t, metadata.ScanConfigurations(f.shard.CloneStore(), func(_ ids.BucketID, stored *configuration) {
		inForce = stored
	}))
	return inForce
}

func TestGroupsAgreeOnAConfigurationThatTheControlGroupHasLost(t *testing.T) {
	const enabled, suspended = metadatapb.Versioning_VERSIONING_ENABLED, metadatapb.Versioning_VERSIONING_SUSPENDED
	enabling := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Versioning{Versioning: enabled}}
	rules := &metadatapb.BucketChange{Part: &metadatapb.BucketChange_Lifecycle{Lifecycle: &metadatapb.Lifecycle{}}}
	versioned := &configuration{Versioning: enabled}
	locked := &configuration{Versioning: enabled, ObjectLock: &metadatapb.ObjectLock{}}
	for name, test := range map[string]struct {
		survivingChange *metadatapb.BucketChange
		lost, expected  *configuration
	}{
		"suspension":             {enabling, &configuration{Versioning: suspended}, versioned},
		"first configuration":    {nil, versioned, versioned},
		"versioning after rules": {rules, versioned, versioned},
		"object lock":            {enabling, locked, locked},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.ProposeControl = func(_ context.Context, command *controlpb.Command) error {
					f.proposeControl(command)
					return nil
				}
				bucket := f.createBucket("bucket")
				getConfiguration := func() *configuration { return f.Control.GetBucket(ids.BucketID(bucket)).GetConfiguration() }
				if test.survivingChange != nil {
					change := &controlpb.ConfigureBucket{BucketId: bucket, Change: test.survivingChange}
					f.proposeControl(&controlpb.Command{Operation: &controlpb.Command_ConfigureBucket{ConfigureBucket: change}})
				}
				// The control time does not advance, as if an override had continued from an earlier one.
				lost := proto.CloneOf(test.lost)
				lost.Revision = getConfiguration().GetRevision() + 1e6
				f.configureShard(bucket, lost)
				start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 7}}
				_, err := f.ExecuteCommand(t.Context(), &restorepb.Command{Operation: start})
				testcheck.RequireNoError(t, err)
				expectConfiguration := func(description string, actual *configuration) {
					if actual.GetVersioning() != test.expected.Versioning || !proto.Equal(actual.GetObjectLock(), test.expected.ObjectLock) {
						t.Errorf("the configuration of %s is %v, expected %v", description, actual, test.expected)
					}
				}
				expectConfiguration("the first write", f.configureShard(bucket, getConfiguration()))

				ctx, cancel := context.WithTimeout(t.Context(), sealScanInterval)
				defer cancel()
				testcheck.RequireNoError(t, f.Run(ctx))
				expectConfiguration("the control group", getConfiguration())
				if published := f.configureShard(bucket, getConfiguration()); !proto.Equal(published, getConfiguration()) {
					t.Errorf("the shard has %v after the publication, expected %v", published, getConfiguration())
				}
				if len(f.Control.ListBucketsWithPendingConfiguration()) != 1 {
					t.Error("no publication is pending, expected one for the other shards")
				}
			})
		})
	}
}
