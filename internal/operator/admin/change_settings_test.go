package admin

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/fleet/fleettest"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// A new setting fails this test until it has a value that needs confirmation, or its worst value is in harmlessExtremes.
func TestSettingsThatEndangerDataNeedConfirmation(t *testing.T) {
	snapshot := &Fleet{Members: make([]Member, 140), view: fleettest.NewEvenView(7, 20)}
	// These change only costs, raise an alert, or are hazards only in a state that another test sets up.
	harmlessExtremes := []string{
		"accounting.calendar_months=false", "accounting.currency=EUR", "accounting.deferred_pay_limit=1s",
		"accounting.held_pay_per_tb=0", "accounting.held_pay_percent=0", "accounting.interval=1s",
		"accounting.node_pay_per_tb_month=0", "accounting.paused=true", "accounting.price_per_million_segments_month=0",
		"accounting.price_per_tb_month=0", "audit.paused=true", "audit.stripes_per_minute=0",
		"coordinator.replace_after=0s", "gc.cpu_budget=0.001", "gc.false_positive_rate=0.5",
		"gc.interval=365d", "gc.memory_budget=1KiB", "gc.paused=true",
		"lifecycle.paused=true", "node.allow_private_addresses=true", "node.minimum_free_space=1TB",
		"repair.emergency_bandwidth_limit=1", "repair.paused=true",
		"repair.slot_retention=365d", "upload.commit_timeout=1s",
	}
	isHarmlessByAssignment := map[string]bool{
		"gc.trash_retention=6d":                  false,
		"gc.trash_retention=8d":                  true,
		"upload.multipart_timeout=10s":           false,
		"upload.multipart_timeout=3d":            true,
		"upload.stream_timeout=10s":              false,
		"lifecycle.day=23h":                      false,
		"account.deletion_grace=0s":              false,
		"containment.deadline=24s":               false,
		"reputation.disqualify_delay=24s":        false,
		"repair.threshold=45":                    false,
		"repair.threshold=52":                    true,
		"repair.urgent_threshold=35":             false,
		"repair.background_threshold=0":          false,
		"repair.space_reserve=0":                 false,
		"node.minimum_version=v9.0.0":            false,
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
		"audit.challenges_per_day=1":             false,
		"audit.challenges_per_day=3000":          true,
		"audit.bandwidth_limit=50":               false,
		"audit.bandwidth_limit=0":                true,
		"audit.timeout=1h":                       false,
		"audit.escalated_interval=1h":            false,
		"containment.retry_interval=1h":          false,
		"containment.overdue=30d":                false,
		"containment.deadline=365d":              false,
		"checker.cpu_budget=0.01":                false,
		"service.interval=1h":                    false,
		"service.challenge_interval=365d":        false,
		"service.response_timeout=1h":            false,
		"service.minimum_rate=1kB":               false,
		"repair.bandwidth_limit=50":              false,
		"repair.bandwidth_limit=50MB":            true,
		"repair.background_grace=30d":            false,
		"node.offline_disqualify_after=1h":       false,
		"accounting.period=1h":                   false,
		"accounting.node_pay_per_tb_served=8.00": false,
	}
	for _, assignment := range harmlessExtremes {
		isHarmlessByAssignment[assignment] = true
	}
	isClassified := map[string]bool{}
	for assignment, expectedHarmless := range isHarmlessByAssignment {
		if name, _, _ := strings.Cut(assignment, "="); !expectedHarmless || slices.Contains(harmlessExtremes, assignment) {
			isClassified[name] = true
		}
		overrides, err := settings.ParseAssignments([]string{assignment})
		testcheck.RequireNoError(t, err)
		change, err := snapshot.planSettings(overrides, nil)
		testcheck.RequireNoError(t, err)
		if isHarmless, err := change.IsHarmless(); err != nil || isHarmless != expectedHarmless {
			t.Errorf("%s: harmless is %t with error %v, expected %t", assignment, isHarmless, err, expectedHarmless)
		}
	}
	for _, definition := range settings.ListDefinitions() {
		if !isClassified[definition.Name] {
			t.Errorf("%s is not classified, expected a hazardous value or a harmless extreme", definition.Name)
		}
	}
}

func TestRepairLimitThatIsLowForTheFleetNeedsConfirmation(t *testing.T) {
	snapshot := &Fleet{Members: make([]Member, 140), view: fleettest.NewEvenView(7, 20)}
	for range snapshot.Members {
		snapshot.nodes = append(snapshot.nodes, &adminpb.NodeStatus{Record: &controlpb.NodeRecord{}, HasHeartbeat: true, UsedBytes: 4e12})
	}
	for _, test := range []struct {
		before, after       string
		expectedHazardCount int
	}{
		{"repair.bandwidth_limit=0", "repair.bandwidth_limit=50MB", 0},
		{"repair.bandwidth_limit=0", "repair.bandwidth_limit=1MB", 1},
		{"repair.bandwidth_limit=1MB", "repair.bandwidth_limit=2MB", 0},
		{"repair.bandwidth_limit=1MB repair.emergency_bandwidth_limit=1GB", "repair.emergency_bandwidth_limit=0", 1},
	} {
		previous, err := settings.ParseAssignments(strings.Fields(test.before))
		testcheck.RequireNoError(t, err)
		snapshot.view.Settings, err = settings.Values{}.WithOverrides(previous)
		testcheck.RequireNoError(t, err)
		name, value, _ := strings.Cut(test.after, "=")
		change, err := snapshot.planSettings(map[string]string{name: value}, nil)
		testcheck.RequireNoError(t, err)
		if len(change.hazards) != test.expectedHazardCount {
			t.Errorf("%s after %s has the hazards %q, expected %d", test.after, test.before, change.hazards, test.expectedHazardCount)
		}
	}
}

func TestPlanRefusesASettingThatTheCoordinatorsRefuse(t *testing.T) {
	snapshot := &Fleet{view: fleettest.NewView(1)}
	if _, err := snapshot.planSettings(map[string]string{"upload.commit_timeout": "1h"}, nil); err == nil {
		t.Error("upload.commit_timeout=1h was planned, expected an error")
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
