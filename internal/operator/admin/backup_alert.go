package admin

import (
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// firstBackupGrace is the time after the first join in which a new cluster needs no backup.
	firstBackupGrace = time.Hour
	// maxRestorePointAge exceeds the target of 10 s by a failover, or a restart of the continuous backup.
	maxRestorePointAge = 30 * time.Second
)

// BackupStatus describes the newest state that a restore can return to.
type BackupStatus struct {
	// AgeSeconds is nil if the cluster has recorded no backup.
	AgeSeconds *float64 `json:"age_seconds"`
	// IsContinuous holds if that state is a restore point of a continuous backup.
	IsContinuous bool `json:"is_continuous"`
}

// GetAge returns AgeSeconds, which must not be nil, in whole seconds.
func (backup *BackupStatus) GetAge() time.Duration {
	return time.Duration(*backup.AgeSeconds * float64(time.Second)).Round(time.Second)
}

// DescribeAge accepts a nil receiver.
func (backup *BackupStatus) DescribeAge() string {
	switch {
	case backup == nil:
		return "unknown"
	case backup.AgeSeconds == nil:
		return "none"
	}
	age := backup.GetAge()
	if backup.IsContinuous {
		return fmt.Sprintf("continuous; the last restore point is %s old", age)
	}
	return fmt.Sprintf("the last full backup is %s old", age)
}

// addBackup warns once a continuous backup is behind, or the last backup is older than half of gc.trash_retention.
func (status *Status) addBackup(sources statusSources) {
	progress := sources.reconciliation
	if progress.GetFeatureVersion() < feature.Version4 || sources.nodes == nil || sources.settings == nil {
		return
	}
	age := sources.nodes.GetBackupAge(progress.LastBackupTime)
	status.Backup = &BackupStatus{IsContinuous: progress.IsBackupContinuous}
	if progress.LastBackupTime != 0 {
		status.Backup.AgeSeconds = new(age.Seconds())
	}
	const overdueFormat = `the last backup is %s old, and nodes keep its pieces for %s (gc.trash_retention): ` +
		`run "nimbara admin backup"`
	switch retention := settings.GCTrashRetention.Get(*sources.settings); {
	case progress.GetIncarnation().GetIsTrial():
	case progress.LastBackupTime == 0:
		if age > firstBackupGrace {
			status.addAlert("backup_missing", `the cluster has recorded no backup: run "nimbara admin backup"`)
		}
	case progress.IsBackupContinuous && age <= maxRestorePointAge:
	case progress.IsBackupContinuous && age <= max(retention, firstBackupGrace):
		status.addAlert("backup_behind", `the last restore point is %s old: read the log of "nimbara admin backup --continuous"`,
			age.Round(time.Second))
	case age > retention:
		status.addCriticalAlert("backup_overdue", overdueFormat, age.Round(time.Second), retention)
	case age > retention/2:
		status.addAlert("backup_overdue", overdueFormat, age.Round(time.Second), retention)
	}
}
