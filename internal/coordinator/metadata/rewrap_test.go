package metadata

import (
	"crypto/sha256"
	"testing"

	"pgregory.net/rapid"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// rewrapShard stores segments whose key is the digest of their ID.
type rewrapShard struct {
	*testShard
	wrappers segment.KeyWrappers
}

func newRewrapShard(t *testing.T) rewrapShard {
	return rewrapShard{
		newTestShard(t), segment.NewKeyWrappers(masterkey.NewFixedRing([32]byte{0}, [32]byte{1}, [32]byte{2})),
	}
}

func (shard rewrapShard) encodeWrappedRecord(id []byte, generation ids.SecretsGeneration) []byte {
	view, err := record.NewView(ids.SegmentID(id), shard.encodeRecord(objectlimit.MinPartSize, 40))
	shard.expectError(err, nil)
	wrapped := shard.wrappers.GetValue(generation).Wrap(view.GetID(), sha256.Sum256(id))
	return view.EncodeWithKey(segment.NewStoredKey(wrapped, generation))
}

func (shard rewrapShard) newWrappedPut(key string, generation ids.SecretsGeneration) *shardpb.Mutation {
	put := shard.newPut(key, &shardpb.NewContent{})
	put.GetCommitObject().Content.Record = shard.encodeWrappedRecord(put.Id, generation)
	return put
}

// createPendingSegments adds segments that no object has yet.
func (shard rewrapShard) createPendingSegments(count int) {
	streamID := shard.newID()
	for index := range uint64(count) {
		commit := shard.newSegment(streamID, index*objectlimit.MinPartSize, objectlimit.MinPartSize)
		commit.GetCommitSegment().Record = shard.encodeWrappedRecord(commit.Id, 0)
		shard.expectMutation(commit, nil)
	}
}

func (shard rewrapShard) planRewrap(generation ids.SecretsGeneration) *shardpb.RewrapKeys {
	command, err := PlanRewrap(shard.CloneStore(), shard.wrappers, generation)
	shard.expectError(err, nil)
	return command
}

func (shard rewrapShard) applyRewrap(command *shardpb.RewrapKeys) {
	_, err := Propose(shard.t.Context(), shard, &shardpb.Command{Command: &shardpb.Command_RewrapKeys{RewrapKeys: command}})
	shard.expectError(err, nil)
}

func (shard rewrapShard) completeRewrap(generation ids.SecretsGeneration) *shardpb.RewrapRow {
	for command := shard.planRewrap(generation); command != nil; command = shard.planRewrap(generation) {
		shard.applyRewrap(command)
	}
	progress, err := ReadRewrapRow(shard.CloneStore(), generation)
	shard.expectError(err, nil)
	return progress
}

// checkRecords requires that every key is intact, and that a complete rewrap has left none of an earlier generation.
func (shard rewrapShard) checkRecords(t rapid.TB) {
	store := shard.CloneStore()
	progress, err := ReadRewrapRow(store, 0)
	shard.expectError(err, nil)
	for _, recordTable := range []table{tableSegment, tableRetainedSegment} {
		shard.expectError(kv.ScanPrefix(store, []byte{recordTable}, func(rowKey, value []byte) error {
			return visitSegmentRow(rowKey, value, func(view record.View) error {
				stored := segment.StoredKey(view.GetWrappedKey())
				if key, err := shard.wrappers.Unwrap(view.GetID(), stored); err != nil || key != sha256.Sum256(rowKey[1:]) {
					t.Fatalf("row %x has another key than it was stored with, and error %v", rowKey, err)
				}
				if progress.IsComplete && uint32(stored.GetGeneration()) < progress.Generation {
					t.Fatalf("row %x has generation %d, and the progress is %v", rowKey, stored.GetGeneration(), progress)
				}
				return nil
			})
		}), nil)
	}
}

// Plans are applied late, twice or out of order, as after changes of leader, and commits have any ID and generation.
func TestCompleteRewrapLeavesNoEarlierKey(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		shard := newRewrapShard(t)
		keys := rapid.SampledFrom([]string{"a", "b", "c"})
		var begunPuts []*shardpb.Mutation
		var plans []*shardpb.RewrapKeys
		check.Repeat(map[string]func(*rapid.T){
			"begin": func(check *rapid.T) {
				generation := ids.SecretsGeneration(rapid.IntRange(0, 2).Draw(check, "generation"))
				begunPuts = append(begunPuts, shard.newWrappedPut(keys.Draw(check, "key"), generation))
			},
			"commit": func(check *rapid.T) {
				if len(begunPuts) > 0 {
					shard.expectMutation(rapid.SampledFrom(begunPuts).Draw(check, "put"), nil)
				}
			},
			"delete": func(check *rapid.T) { shard.expectMutation(shard.newDelete(keys.Draw(check, "key")), nil) },
			"plan": func(check *rapid.T) {
				if plan := shard.planRewrap(ids.SecretsGeneration(rapid.IntRange(1, 2).Draw(check, "generation"))); plan != nil {
					plans = append(plans, plan)
				}
			},
			"apply": func(check *rapid.T) {
				if len(plans) > 0 {
					shard.applyRewrap(rapid.SampledFrom(plans).Draw(check, "plan"))
				}
			},
			"": func(check *rapid.T) { shard.checkRecords(check) },
		})
		if progress := shard.completeRewrap(2); !progress.IsComplete {
			check.Fatalf("the progress is %v, expected a complete rewrap", progress)
		}
		shard.checkRecords(check)
	})
}

func TestRewrapCoversBothTablesInSeveralEntries(t *testing.T) {
	for _, pendingCount := range []int{maxRewrapRowCount - 1, maxRewrapRowCount, 2*maxRewrapRowCount + 1} {
		shard := newRewrapShard(t)
		shard.expectMutation(shard.newWrappedPut("retained", 0), nil)
		shard.createPendingSegments(pendingCount)
		shard.expectMutation(shard.newDelete("retained"), nil)
		shard.expectRowCount(tableRetainedSegment, 1)
		if progress := shard.completeRewrap(1); progress.RewrappedCount != uint64(pendingCount)+1 {
			t.Errorf("the progress is %v, expected %d rewrapped keys", progress, pendingCount+1)
		}
		shard.checkRecords(t)
	}
}

func TestDamagedKeyIsKeptAndDoesNotStopTheRewrap(t *testing.T) {
	shard := newRewrapShard(t)
	damaged := shard.createSegment(40)
	shard.expectMutation(shard.newWrappedPut("intact", 0), nil)
	if progress := shard.completeRewrap(1); progress.DamagedCount != 1 || progress.RewrappedCount != 1 {
		t.Errorf("the progress is %v, expected 1 damaged and 1 rewrapped key", progress)
	}
	if actual := shard.readSegment(damaged.ID[:]).WrappedKey; string(actual) != string(damaged.WrappedKey) {
		t.Errorf("the damaged key is %x, expected %x", actual, damaged.WrappedKey)
	}
}
