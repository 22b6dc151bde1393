package admin

import (
	"slices"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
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
		"lifecycle.day=23h":                      false,
		"lifecycle.paused=true":                  true,
		"account.deletion_grace=0s":              false,
		"containment.deadline=24s":               false,
		"reputation.disqualify_delay=24s":        false,
		"repair.threshold=45":                    false,
		"repair.threshold=52":                    true,
		"repair.urgent_threshold=35":             false,
		"repair.background_threshold=0":          false,
		"repair.space_reserve=0":                 false,
		"node.offline_timeout=8h":                true,
		"node.offline_timeout=13h":               false,
		"repair.offline_grace=30m":               true,
		"repair.offline_grace=30d":               false,
		"placement.unvetted_share=1":             false,
		"reputation.vetting_passes=1":            false,
		"reputation.vetting_period=1h":           false,
		"placement.region_cap=80":                false,
		"placement.retained_caps=80,80":          false,
		"placement.owner_cap=80":                 false,
		"placement.distinct_subnets=false":       false,
		"accounting.price_per_tb_download=1.00":  false,
		"accounting.node_pay_per_tb_served=3.00": true,
	} {
		overrides, err := settings.ParseAssignments([]string{assignment})
		testcheck.RequireNoError(t, err)
		change, err := snapshot.planSettings(overrides, nil)
		testcheck.RequireNoError(t, err)
		if isHarmless, err := change.IsHarmless(); err != nil || isHarmless != expectedHarmless {
			t.Errorf("%s: harmless is %t with error %v, expected %t", assignment, isHarmless, err, expectedHarmless)
		}
	}
}

// A new duration setting fails this test until it needs confirmation, or is listed as one whose effects can be undone.
func TestShortestValueOfEachDurationIsClassified(t *testing.T) {
	reversibleNames := []string{
		"accounting.deferred_pay_limit", "accounting.interval", "audit.escalated_interval", "audit.timeout",
		"containment.overdue", "containment.retry_interval", "coordinator.replace_after", "gc.interval", "node.offline_timeout",
		"repair.background_grace", "repair.offline_grace", "repair.slot_retention", "service.challenge_interval",
		"service.interval", "service.response_timeout", "upload.commit_timeout",
	}
	shortValues := []string{"1s", "2s", "60s"}
	snapshot := &Fleet{Members: make([]Member, 140), view: fleettest.NewEvenView(7, 20)}
	for _, definition := range settings.ListDefinitions() {
		// A default of "0" also parses as a duration, so only the setting's own parser identifies its type.
		index := slices.IndexFunc(shortValues, func(value string) bool {
			_, err := settings.Values{}.WithOverrides(map[string]string{definition.Name: value})
			return err == nil
		})
		if _, err := settings.ParseDuration(definition.Default); err != nil || index < 0 && definition.Default == "0" {
			continue
		}
		if index < 0 {
			t.Fatalf("%s accepts none of %q, expected one", definition.Name, shortValues)
		}
		change, err := snapshot.planSettings(map[string]string{definition.Name: shortValues[index]}, nil)
		testcheck.RequireNoError(t, err)
		if isHarmless, err := change.IsHarmless(); err != nil || isHarmless != slices.Contains(reversibleNames, definition.Name) {
			t.Errorf("%s=%s: harmless is %t with error %v, expected the opposite", definition.Name, shortValues[index], isHarmless, err)
		}
	}
}

func TestResumingLifecycleRulesNeedsConfirmation(t *testing.T) {
	snapshot := &Fleet{view: fleettest.NewView(1)}
	var err error
	snapshot.view.Settings, err = settings.Values{}.WithOverrides(map[string]string{"lifecycle.paused": "true"})
	testcheck.RequireNoError(t, err)
	change, err := snapshot.planSettings(map[string]string{"lifecycle.paused": "false"}, nil)
	testcheck.RequireNoError(t, err)
	if hazards := change.GetNodeImpact().Hazards; len(hazards) != 1 {
		t.Errorf("the hazards are %q, expected one", hazards)
	}
}

func TestShorterDeadlineNeedsConfirmationWhileItRunsForANode(t *testing.T) {
	for name, facts := range map[string]fleet.Facts{
		"reputation.disqualify_delay":   fleet.Suspended,
		"containment.deadline":          fleet.Contained,
		"node.offline_disqualify_after": fleet.Contained,
	} {
		snapshot := &Fleet{Members: make([]Member, 1), view: fleettest.NewView(1)}
		snapshot.Members[0].Facts = facts
		var err error
		snapshot.view.Settings, err = settings.Values{}.WithOverrides(map[string]string{name: "7d"})
		testcheck.RequireNoError(t, err)
		pendingAges := map[ids.NodeAlias]time.Duration{snapshot.Members[0].Alias: 25 * time.Hour}
		change, err := snapshot.planSettings(map[string]string{name: "2d"}, pendingAges)
		testcheck.RequireNoError(t, err)
		if impact := change.GetNodeImpact(); impact.NodeCount != 1 || len(impact.Hazards) == 0 {
			t.Errorf("%s: the impact is %+v, expected a hazard for 1 node", name, impact)
		}
	}
}
