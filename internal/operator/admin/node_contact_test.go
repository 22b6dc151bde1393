package admin

import (
	"testing"

	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestTrialRestoreReplacesTheMassSilenceAlert(t *testing.T) {
	for isTrial, expected := range map[bool]string{false: "mass_silence", true: "trial_restore"} {
		var status Status
		status.addNodeContactAlerts(
			&adminpb.ListNodesResponse{MassSilence: true}, &restorepb.Incarnation{IsTrial: isTrial},
		)
		if len(status.Alerts) != 1 || status.Alerts[0].Name != expected {
			t.Errorf("the alerts are %v, expected only %s", status.Alerts, expected)
		}
	}
}
