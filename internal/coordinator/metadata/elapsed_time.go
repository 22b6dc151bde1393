package metadata

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// A shard's elapsed time is its time without the jumps of restores and overrides, which come from a wall clock.
// Between two entries it advances by at most the real time. A jump counts from the last checkpoint, so it is
// overestimated, which only postpones the end of a retention or of a lifecycle age.

const (
	// checkpointInterval is the age at which an entry renews the checkpoint.
	checkpointInterval = 10 * time.Second
	// maxCheckpointAge is the age at which the leader of an idle shard proposes an entry for that.
	maxCheckpointAge = 10 * time.Minute
)

// readClock returns nil until the shard has applied a command of feature.Version4.
func readClock(store kv.Reader) (*shardpb.ClockRow, error) {
	return readRow[shardpb.ClockRow](store, clockKey)
}

// toElapsedMillis converts a time of the shard that has clock.
func toElapsedMillis(clock *shardpb.ClockRow, shardTime clustertime.Time) int64 {
	elapsed := shardTime
	for _, jump := range clock.GetJumps() {
		if jump.GetEndedAt() <= int64(shardTime) {
			elapsed -= clustertime.Time(jump.GetSizeNanos())
		}
	}
	return elapsed.Milliseconds()
}

func recordJump(clock *shardpb.ClockRow, recoveryEpoch uint64, now clustertime.Time) {
	jump := &shardpb.ClockRow_Jump{EndedAt: int64(now), SizeNanos: max(0, int64(now)-clock.GetCheckpoint())}
	clock.Jumps = append(clock.Jumps, jump)
	clock.RecoveryEpoch = recoveryEpoch
	clock.Checkpoint = int64(now)
}

// advanceClock precedes each command.
func (apply *applier) advanceClock() error {
	switch {
	case apply.featureVersion < feature.Version4:
		return nil
	case apply.clock == nil:
		apply.clock = &shardpb.ClockRow{RecoveryEpoch: apply.recoveryEpoch}
	case apply.clock.GetRecoveryEpoch() != apply.recoveryEpoch:
		recordJump(apply.clock, apply.recoveryEpoch, apply.now)
	case apply.now.Sub(clustertime.Time(apply.clock.GetCheckpoint())) < checkpointInterval:
		return nil
	}
	apply.clock.Checkpoint = int64(apply.now)
	return writeRow(apply.store, clockKey, apply.clock)
}

// restoreClock records the jump to now, the time at which a restored shard starts.
func restoreClock(store kv.Transaction, now clustertime.Time) error {
	clock, err := readClock(store)
	if err != nil || clock == nil {
		return err
	}
	recordJump(clock, 0, now)
	return writeRow(store, clockKey, clock)
}

func isCheckpointDue(store kv.Reader, now clustertime.Time) (bool, error) {
	clock, err := readClock(store)
	return clock != nil && now.Sub(clustertime.Time(clock.GetCheckpoint())) > maxCheckpointAge, err
}

// instant is one moment by both clocks.
type instant struct{ wallUnixMillis, elapsedMillis int64 }

func newInstant(clock *shardpb.ClockRow, wallUnixNanos int64, shardTime clustertime.Time) instant {
	return instant{wallUnixNanos / int64(time.Millisecond), toElapsedMillis(clock, shardTime)}
}

// getMillisUntil returns 0 once end has passed by both clocks.
func (now instant) getMillisUntil(end instant) int64 {
	return max(0, end.wallUnixMillis-now.wallUnixMillis, end.elapsedMillis-now.elapsedMillis)
}
