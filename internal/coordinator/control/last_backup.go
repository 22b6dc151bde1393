package control

import (
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

var lastBackupKey = []byte{byte(TagIncarnation), 'b'}

func (module *incarnationModule) loadBackupTime(store kv.Reader) error {
	encoded, _, err := store.Get(lastBackupKey)
	if err != nil {
		return err
	}
	backupTime := &wrapperspb.Int64Value{}
	if err := proto.Unmarshal(encoded, backupTime); err != nil {
		return fmt.Errorf("decode the time of the last backup: %w", err)
	}
	module.lastBackupTime.Store(backupTime.Value)
	return nil
}

// recordBackup keeps the newest time, because backups may complete in any order.
func (module *incarnationModule) recordBackup(change *Change, backupTime clustertime.Time) {
	newestTime := max(module.lastBackupTime.Load(), int64(min(backupTime, change.Time)))
	change.Store.Set(lastBackupKey, encodeRecord(wrapperspb.Int64(newestTime)))
	module.lastBackupTime.Store(newestTime)
}

// GetLastBackupTime returns the control time of the newest complete backup, or 0.
func (state *State) GetLastBackupTime() clustertime.Time {
	return clustertime.Time(state.incarnation.lastBackupTime.Load())
}
