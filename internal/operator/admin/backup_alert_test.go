package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestMissingOrOldBackupRaisesAnAlert(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		now, lastBackupTime time.Duration
		isContinuous        bool
		expected            string
	}{
		{day + time.Minute, 0, false, ""},
		{2 * day, 0, false, "warning backup_missing"},
		{5 * day, 2 * day, false, ""},
		{6 * day, 2 * day, false, "warning backup_overdue"},
		{10 * day, 2 * day, false, "critical backup_overdue"},
		{2*day + 20*time.Second, 2 * day, true, ""},
		{2*day + time.Minute, 2 * day, true, "warning backup_behind"},
		{10 * day, 2 * day, true, "critical backup_overdue"},
	} {
		node := &adminpb.NodeStatus{Record: &controlpb.NodeRecord{JoinedAt: int64(day)}}
		var status Status
		status.addBackup(statusSources{
			nodes: &adminpb.ListNodesResponse{ControlTime: int64(test.now), Nodes: []*adminpb.NodeStatus{node}},
			reconciliation: &restorepb.Progress{
				FeatureVersion: feature.Latest, LastBackupTime: int64(test.lastBackupTime), IsBackupContinuous: test.isContinuous,
			},
			settings: &settings.Values{},
		})
		actual := ""
		for _, alert := range status.Alerts {
			actual = fmt.Sprintf("%s %s", alert.Severity, alert.Name)
		}
		if actual != test.expected {
			t.Errorf("the alert of %+v is %q, expected %q", test, actual, test.expected)
		}
	}
}
