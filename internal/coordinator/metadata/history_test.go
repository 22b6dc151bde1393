package metadata

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/proto/shardpb"
)

func TestTimeThatARecoverySkipsExpiresNoUpload(t *testing.T) {
	for name, recoveryEpoch := range map[string]uint64{"restore": 0, "override": 1} {
		t.Run(name, func(t *testing.T) {
			shard := newTestShard(t)
			shard.createUpload("key")
			store := shard.CloneStore()
			startTime := shard.GetTime().Add(1000 * idleTimeout)
			if recoveryEpoch == 0 {
				testcheck.RequireNoError(t, ApplyRestoration(store, startTime))
			}
			sweep := &shardpb.Sweep{RowLimit: sweepRowLimit, UploadGraceNanos: int64(idleTimeout)}
			command, err := proto.Marshal(&shardpb.Command{Command: &shardpb.Command_Sweep{Sweep: sweep}})
			testcheck.RequireNoError(t, err)
			for _, elapsed := range []time.Duration{0, idleTimeout, idleTimeout + time.Second} {
				_, err := NewStateMachine(StateMachineConfig{}).Apply(store, replication.Entry{
					Time:           startTime.Add(elapsed),
					FeatureVersion: feature.Latest,
					RecoveryEpoch:  recoveryEpoch,
					Command:        command,
				})
				testcheck.RequireNoError(t, err)
				_, hasUpload, err := readPrefix(store, []byte{tableUpload}, 0)
				if isExpected := elapsed <= idleTimeout; err != nil || hasUpload != isExpected {
					t.Fatalf("the upload exists after %s: %t (error %v), expected %t", elapsed, hasUpload, err, isExpected)
				}
			}
		})
	}
}

func TestRestoreKeepsTheAgesOfAnIdleShard(t *testing.T) {
	const idleTime = 10 * maxCheckpointAge
	shard := newTestShard(t)
	startedAt := shard.GetTime()
	for range idleTime / time.Minute {
		shard.sweepAfter(time.Minute)
	}
	store := shard.CloneStore()
	restoredAt := shard.GetTime().Add(1000 * idleTime)
	testcheck.RequireNoError(t, ApplyRestoration(store, restoredAt))
	clock, err := readClock(store)
	testcheck.RequireNoError(t, err)
	age := time.Duration(toElapsedMillis(clock, restoredAt)-toElapsedMillis(clock, startedAt)) * time.Millisecond
	if age < idleTime-maxCheckpointAge || age > idleTime {
		t.Errorf("the age is %s after the restore, expected at most %s less than %s", age, maxCheckpointAge, idleTime)
	}
}
