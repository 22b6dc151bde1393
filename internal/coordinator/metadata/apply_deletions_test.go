package metadata

import (
	"bytes"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/versionid"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// writeMeter is a state machine, and the transaction of its last entry.
type writeMeter struct {
	replication.StateMachine
	kv.Transaction
	writtenSize int
}

func (meter *writeMeter) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	meter.Transaction = transaction
	meter.writtenSize = 0
	return meter.StateMachine.Apply(meter, entry)
}

func (meter *writeMeter) Set(key, value []byte) {
	meter.writtenSize += len(value)
	meter.Transaction.Set(key, value)
}

// Each pair of targets moves the version to the archive and back. The store writes maxSize in about 100 ms.
func TestBatchDeletionRewritesFewLargeRows(t *testing.T) {
	const rowSize, maxSize = 26 << 10, 10 << 20
	shard := newTestShard(t)
	meter := &writeMeter{StateMachine: NewStateMachine(StateMachineConfig{})}
	shard.Reload(meter)
	put := shard.newPut("key", nil)
	put.BucketConfiguration = &metadatapb.BucketConfiguration{Revision: 1, Versioning: enabled}
	put.GetCommitObject().Attributes = &metadatapb.Attributes{UserMetadata: map[string]string{"name": strings.Repeat("v", rowSize)}}
	shard.expectMutation(put, nil)
	deletion := shard.newDelete("key")
	deletion.BucketConfiguration = &metadatapb.BucketConfiguration{Revision: 2, Versioning: suspended}
	command := deletion.GetDeleteObjects()
	command.Targets = nil
	for range objectlimit.MaxDeleteKeys / 2 {
		command.Targets = append(command.Targets,
			&shardpb.DeleteObjects_Target{Key: "key"}, &shardpb.DeleteObjects_Target{Key: "key", VersionId: versionid.Null})
	}
	outcomes := shard.expectMutation(deletion, nil).GetOutcomes()
	if meter.writtenSize > maxSize {
		t.Errorf("one entry wrote %d bytes, expected at most %d", meter.writtenSize, maxSize)
	}
	deferred := []byte{byte(metadatapb.DeleteOutcome_DELETE_OUTCOME_DEFERRED)}
	if performed := bytes.TrimRight(outcomes, string(deferred)); len(performed) == 0 || len(bytes.Trim(performed, "\x00")) > 0 {
		t.Errorf("the outcomes are %v, expected deletions and then only deferrals", outcomes)
	}
}
