package control

import (
	"testing"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/restorepb"
	"github.com/nimbara/nimbara/proto/securitypb"
)

// The alert for a continuous backup that does not reach the restored cluster depends on IsBackupContinuous.
func TestRestoreKeepsTheKindOfTheLastBackup(t *testing.T) {
	const backupTime clustertime.Time = 200
	for _, isContinuous := range []bool{false, true} {
		store := kv.NewMemory()
		if isContinuous {
			store.Set(restorePointKey, encodeRecord(wrapperspb.Int64(100)))
		}
		testcheck.RequireNoError(t, NewState().ApplyRestoration(store, Restoration{
			Time: 300, BackupTime: backupTime, Incarnation: &restorepb.Incarnation{Number: 1}, AccessLock: &securitypb.AccessLock{},
		}))
		state := NewState()
		testcheck.RequireNoError(t, state.Load(store))
		if state.IsBackupContinuous() != isContinuous || state.GetLastBackupTime() != backupTime {
			t.Errorf("IsBackupContinuous is %t and GetLastBackupTime %d, expected %t and %d",
				state.IsBackupContinuous(), state.GetLastBackupTime(), isContinuous, backupTime)
		}
	}
}

func TestOnlyABackupOfVersion5ShowsThatExitsWereDelayed(t *testing.T) {
	for featureVersion, expected := range map[uint32]bool{feature.Version4: false, feature.Version5: true} {
		store := kv.NewMemory()
		store.Set(restorePointKey, encodeRecord(wrapperspb.Int64(100)))
		state := NewState()
		testcheck.RequireNoError(t, state.ApplyRestoration(store, Restoration{
			Time: 300, FeatureVersion: featureVersion, Incarnation: &restorepb.Incarnation{Number: 1}, AccessLock: &securitypb.AccessLock{},
		}))
		if actual := state.GetIncarnationRecord().GetHadRecentBackup(); actual != expected {
			t.Errorf("HadRecentBackup is %t for a backup of version %d, expected %t", actual, featureVersion, expected)
		}
	}
}
