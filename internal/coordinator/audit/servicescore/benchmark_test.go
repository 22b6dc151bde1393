package servicescore

import (
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/auditpb"
)

// BenchmarkFullFleet measures the steps of the control leader. Each report names every node,
// and 1% of the nodes fail.
func BenchmarkFullFleet(b *testing.B) {
	const nodeCount = 20_000
	const now = clustertime.Time(1 << 60)
	policy := NewPolicy(settings.Values{})
	members := newTestFleet(nodeCount, 0)
	tracker := NewTracker(rand.New(rand.NewPCG(1, 2)), now)
	gateway := Reporter{RoleGateway, "gateway-0"}
	handleReport := func() {
		tracker.RecordReport(gateway, now)
		for node := range members.Nodes.AllNodes() {
			reads := NewSingleRead(1<<20, node.Alias%100 != 0)
			tracker.RecordLoad(policy, gateway.Role, node, reads.ServedBytes, now)
			tracker.RecordReads(policy, gateway, node, reads, now)
		}
		tracker.PlanChallenges(policy, gateway, members, now)
	}
	handleReport()
	stored := &auditpb.ServiceCheckpoint{}
	for range nodeCount / maxCheckpointNodes {
		stored.Nodes = append(stored.Nodes, tracker.DiffCheckpoint(policy, stored).Nodes...)
	}
	b.Logf("the whole checkpoint has %d bytes", proto.Size(stored))
	for name, runStep := range map[string]func(){
		"Report":         handleReport,
		"CloseInterval":  func() { tracker.CloseInterval(policy, members, now) },
		"DiffCheckpoint": func() { tracker.DiffCheckpoint(policy, stored) },
		"LoadCheckpoint": func() { NewTracker(tracker.random, now).LoadCheckpoint(stored, members.Nodes, now) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				runStep()
			}
		})
	}
}
