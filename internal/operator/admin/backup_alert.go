package admin

import (
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
)

// firstBackupGrace is the time after the first join in which a new cluster needs no backup.
const firstBackupGrace = time.Hour

// addBackupAlert warns once the last backup is older than half of gc.trash_retention.
func (status *Status) addBackupAlert(sources statusSources) {
	progress := sources.reconciliation
	recordsBackups := progress.GetFeatureVersion() >= feature.Version4 && !progress.GetIncarnation().GetIsTrial()
	if !recordsBackups || sources.nodes == nil || sources.settings == nil {
		return
	}
	age := sources.nodes.GetBackupAge(progress.LastBackupTime)
	if progress.LastBackupTime == 0 {
		if age > firstBackupGrace {
			status.addAlert("backup_missing", `the cluster has recorded no backup: run "nimbara admin backup"`)
		}
		return
	}
	const format = `the last backup is %s old, and nodes keep its pieces for %s (gc.trash_retention): ` +
		`run "nimbara admin backup"`
	switch retention := settings.GCTrashRetention.Get(*sources.settings); {
	case age > retention:
		status.addCriticalAlert("backup_overdue", format, age.Round(time.Second), retention)
	case age > retention/2:
		status.addAlert("backup_overdue", format, age.Round(time.Second), retention)
	}
}
