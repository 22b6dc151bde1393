package coordinatormetrics

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/proto/adminpb"
	"github.com/nimbara/nimbara/proto/controlpb"
)

// gatherNodeMetrics returns the gauges of 100 equal nodes after modifyFirst.
func gatherNodeMetrics(t *testing.T, modifyFirst func(*adminpb.NodeStatus)) map[string]float64 {
	response := &adminpb.ListNodesResponse{Regions: []*controlpb.Region{{Name: "north"}}}
	for range 100 {
		node := &adminpb.NodeStatus{Record: &controlpb.NodeRecord{}, HasHeartbeat: true, FreeBytes: 1e9, UsedBytes: 9e9}
		response.Nodes = append(response.Nodes, node)
	}
	modifyFirst(response.Nodes[0])
	return gatherGauges(t, func(output chan<- prometheus.Metric) { collectNodes(output, response) })
}

// gatherGauges returns the gauges of collect. A key is the name of a metric, followed by its label values.
func gatherGauges(t *testing.T, collect prometheus.CollectorFunc) map[string]float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collect)
	families, err := registry.Gather()
	testcheck.RequireNoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			words := []string{family.GetName()}
			for _, label := range metric.Label {
				words = append(words, label.GetValue())
			}
			values[strings.Join(words, " ")] = metric.Gauge.GetValue()
		}
	}
	return values
}

func TestExitingOrSuspendedNodeCountsAsOffline(t *testing.T) {
	for _, facts := range []fleet.Facts{fleet.Exiting | fleet.Offline, fleet.Suspended | fleet.Offline} {
		values := gatherNodeMetrics(t, func(node *adminpb.NodeStatus) { node.Record.Facts = uint32(facts) })
		if actual := values["nimbara_nodes north offline"]; actual != 1 {
			t.Errorf("%v nodes are offline beside facts %#b, expected 1", actual, facts)
		}
	}
}

func TestOneReportCannotHideLowCapacity(t *testing.T) {
	values := gatherNodeMetrics(t, func(node *adminpb.NodeStatus) { node.FreeBytes = 1e15 })
	if actual := values["nimbara_nodes_free_bytes"]; actual < 100e9 || actual > 103e9 {
		t.Errorf("%v bytes are free, expected 100 to 103 GB", actual)
	}
}

func TestNodeWithoutAHeartbeatAtANewLeaderHasItsReplicatedSpace(t *testing.T) {
	values := gatherNodeMetrics(t, func(node *adminpb.NodeStatus) {
		*node = adminpb.NodeStatus{Record: &controlpb.NodeRecord{FreeBytes: 1e9, UsedBytes: 9e9}}
	})
	for name, expected := range map[string]float64{"nimbara_nodes_free_bytes": 100e9, "nimbara_nodes_used_bytes": 900e9} {
		if values[name] != expected {
			t.Errorf("%s is %v, expected %v", name, values[name], expected)
		}
	}
}
