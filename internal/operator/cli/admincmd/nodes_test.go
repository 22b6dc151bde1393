package admincmd

import (
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestNodeWithoutAHeartbeatIsNotListedAsOnline(t *testing.T) {
	for expected, member := range map[string]admin.Member{
		"online":          {Heartbeat: &admin.Heartbeat{}},
		"unknown":         {},
		"exiting,unknown": {Facts: fleet.Exiting},
		"offline":         {Facts: fleet.Offline},
	} {
		var output strings.Builder
		writeNodes(&output, []admin.Node{{Member: member}})
		if actual := strings.Fields(strings.Split(output.String(), "\n")[1])[1]; actual != expected {
			t.Errorf("the state of %+v is %q, expected %q", member, actual, expected)
		}
	}
}
