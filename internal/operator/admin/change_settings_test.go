package admin

import (
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/settings"
)

func TestSettingsThatEndangerDataNeedConfirmation(t *testing.T) {
	snapshot := &Fleet{Members: make([]Member, 140), view: fleettest.NewEvenView(7, 20)}
	for assignment, expectedHarmless := range map[string]bool{
		"gc.trash_retention=6d":                  false,
		"gc.trash_retention=8d":                  true,
		"upload.multipart_timeout=10s":           false,
		"upload.multipart_timeout=3d":            true,
		"upload.stream_timeout=10s":              false,
		"containment.deadline=24s":               false,
		"reputation.disqualify_delay=24s":        false,
		"repair.threshold=45":                    false,
		"repair.threshold=52":                    true,
		"repair.urgent_threshold=35":             false,
		"repair.background_threshold=0":          false,
		"repair.space_reserve=0":                 false,
		"repair.offline_grace=30m":               true,
		"repair.offline_grace=30d":               false,
		"placement.unvetted_share=1":             false,
		"reputation.vetting_passes=1":            false,
		"reputation.vetting_period=1h":           false,
		"placement.region_cap=80":                false,
		"placement.owner_cap=80":                 false,
		"placement.distinct_subnets=false":       false,
		"accounting.price_per_tb_download=1.00":  false,
		"accounting.node_pay_per_tb_served=3.00": true,
	} {
		overrides, err := settings.ParseAssignments([]string{assignment})
		testcheck.RequireNoError(t, err)
		change, err := snapshot.PlanSettings(overrides)
		testcheck.RequireNoError(t, err)
		if isHarmless, err := change.IsHarmless(); err != nil || isHarmless != expectedHarmless {
			t.Errorf("%s: harmless is %t with error %v, expected %t", assignment, isHarmless, err, expectedHarmless)
		}
	}
}
