package admin

import (
	"testing"

	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestMissingJoinTokenReplacesTheMassSilenceAlert(t *testing.T) {
	for awaitsJoinToken, expected := range map[bool]string{false: "mass_silence", true: "join_token_needed"} {
		var status Status
		status.addNodeContactAlerts(
			&adminpb.ListNodesResponse{MassSilence: true}, &restorepb.Incarnation{AwaitsJoinToken: awaitsJoinToken},
		)
		if len(status.Alerts) != 1 || status.Alerts[0].Name != expected {
			t.Errorf("the alerts are %v, expected only %s", status.Alerts, expected)
		}
	}
}
