package metadata

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

// ApplyRestoration amends store, a backup of a shard, for a new cluster that starts at now.
func ApplyRestoration(store kv.Transaction, now clustertime.Time) error {
	if err := restoreClock(store, now); err != nil {
		return err
	}
	return writeRow(store, historyKey, &shardpb.HistoryRow{StartedAt: int64(now)})
}

// loadUploadGrace sets uploadGraceEnd to grace after the last restore or override, and records a new
// override. Both advance the shard's time by a wall clock, which must not decide that parts are deleted.
func (apply *applier) loadUploadGrace(grace time.Duration) error {
	if apply.featureVersion < feature.Version3 {
		return nil
	}
	history, err := readRow[shardpb.HistoryRow](apply.store, historyKey)
	if err == nil && history.GetRecoveryEpoch() != apply.recoveryEpoch {
		history = &shardpb.HistoryRow{RecoveryEpoch: apply.recoveryEpoch, StartedAt: int64(apply.now)}
		err = writeRow(apply.store, historyKey, history)
	}
	if history != nil {
		apply.uploadGraceEnd = clustertime.Time(history.StartedAt).Add(grace)
	}
	return err
}
