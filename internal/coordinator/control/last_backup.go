package control

import (
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

var (
	fullBackupKey   = []byte{byte(TagIncarnation), 'b'}
	restorePointKey = []byte{byte(TagIncarnation), 'p'}
)

// backupTime is a stored control time, or 0.
type backupTime struct{ atomic.Int64 }

func (stored *backupTime) load(store kv.Reader, key []byte) error {
	encoded, _, err := store.Get(key)
	if err != nil {
		return err
	}
	decoded := &wrapperspb.Int64Value{}
	if err := proto.Unmarshal(encoded, decoded); err != nil {
		return fmt.Errorf("decode the time of the last backup: %w", err)
	}
	stored.Store(decoded.Value)
	return nil
}

// record keeps the newest time, because backups may complete in any order.
func (stored *backupTime) record(change *Change, key []byte, reportedTime clustertime.Time) {
	newestTime := max(stored.Load(), int64(min(reportedTime, change.Time)))
	change.Store.Set(key, encodeRecord(wrapperspb.Int64(newestTime)))
	stored.Store(newestTime)
}

func (module *incarnationModule) loadBackupTimes(store kv.Reader) error {
	return errors.Join(module.lastFullBackup.load(store, fullBackupKey), module.lastRestorePoint.load(store, restorePointKey))
}

// recordRestoredBackup does not change IsBackupContinuous, so a continuous backup that fails to follow the restored
// cluster raises its alert.
func (change *Change) recordRestoredBackup(restoredTime clustertime.Time) {
	module := &change.state.incarnation
	if change.state.IsBackupContinuous() {
		module.lastRestorePoint.record(change, restorePointKey, restoredTime)
	} else {
		module.lastFullBackup.record(change, fullBackupKey, restoredTime)
	}
}

// GetLastBackupTime returns the control time of the newest complete backup or restore point, or 0.
func (state *State) GetLastBackupTime() clustertime.Time {
	return clustertime.Time(max(state.incarnation.lastFullBackup.Load(), state.incarnation.lastRestorePoint.Load()))
}

// IsBackupContinuous reports whether GetLastBackupTime is that of a continuous backup's restore point.
func (state *State) IsBackupContinuous() bool {
	return state.incarnation.lastRestorePoint.Load() > state.incarnation.lastFullBackup.Load()
}
