package metadata

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
)

func TestRepeatedMutationHasNoEffectAfterReload(t *testing.T) {
	shard := newTestShard(t)
	put := shard.newPut("key", nil)
	shard.expectMutation(put, nil)
	shard.expectMutation(shard.newDelete("key"), nil)

	shard.Reload(NewStateMachine(StateMachineConfig{}))
	shard.expectMutation(put, nil)
	_, err := ReadVersion(shard.CloneStore(), testBucket, "key", "")
	shard.expectError(err, objecterror.ErrObjectNotFound)
}

func TestResultFilterContainsOlderMutationsAndExcludesNewerOnes(t *testing.T) {
	var filter resultFilter
	var addedIDs []ids.SegmentID
	for index := range 2 * resultFilterSize {
		id := ids.NewSegmentID(0, clustertime.Time(time.Duration(index)*time.Millisecond))
		if filter.mayContainMutation(id) {
			t.Fatalf("the filter contains %s, expected only older mutations", id)
		}
		filter.addMutation(id)
		addedIDs = append(addedIDs, id)
	}
	for _, id := range addedIDs {
		if !filter.mayContainMutation(id) {
			t.Fatalf("the filter lacks %s, which was added", id)
		}
		filter.addMutation(id) // An older mutation must not hide a newer one.
	}
}
