package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

const (
	auditBucket      = "audited"
	auditNodeCount   = 98
	auditObjectCount = 150
	// auditObjectSize gives each piece two shares.
	auditObjectSize = segment.StripePlaintextSize + 1000
)

// auditCluster is a cluster with objects on every node.
type auditCluster struct {
	*devtest.Cluster
	t     *testing.T
	nodes []devcluster.Process
}

func startAuditCluster(t *testing.T, settings map[string]string) *auditCluster {
	return fillAuditCluster(t, devtest.Start(t, devtest.NewShape(auditNodeCount), settings))
}

func fillAuditCluster(t *testing.T, empty *devtest.Cluster) *auditCluster {
	cluster := &auditCluster{Cluster: empty, t: t}
	var err error
	cluster.nodes, err = cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	_, err = cluster.Client.CreateBucket(t.Context(), auditBucket)
	testcheck.RequireNoError(t, err)
	var uploads errgroup.Group
	uploads.SetLimit(4)
	for index := range auditObjectCount {
		uploads.Go(func() error { return cluster.putObject(t.Context(), index) })
	}
	testcheck.RequireNoError(t, uploads.Wait())
	cluster.waitForAllNodes("pieces and a passed audit", nil, func(node admin.Node) bool {
		return node.PieceCount > 0 && node.AuditsPassed > 0
	})
	return cluster
}

func (cluster *auditCluster) putObject(ctx context.Context, index int) error {
	content := make([]byte, auditObjectSize)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(content) // ChaCha8.Read never returns an error.
	_, err := cluster.Client.Put(
		ctx, auditBucket, fmt.Sprint("object-", index), bytes.NewReader(content), auditObjectSize, client.PutOptions{},
	)
	return err
}

// restartNode stops a node, damages it unless damage is empty, and starts it with
// behavior, or as the real node if behavior is empty.
func (cluster *auditCluster) restartNode(index int, behavior string, damage ...string) {
	node := cluster.nodes[index]
	testcheck.RequireNoError(cluster.t, cluster.Kill(node.Name))
	if len(damage) > 0 {
		cluster.Run(
			cluster.t,
			"nimbara-lab",
			append([]string{"damage", "--data-dir", node.DataDirectory}, damage...)...)
	}
	if behavior == "" {
		testcheck.RequireNoError(cluster.t, cluster.Start(node.Name))
		return
	}
	testcheck.RequireNoError(
		cluster.t,
		cluster.StartWith(node.Name, "nimbara-lab", "node", "--data-dir", node.DataDirectory, "--behavior", behavior),
	)
}

func (cluster *auditCluster) listNames(firstIndex, endIndex int) (names []string) {
	for _, node := range cluster.nodes[firstIndex:endIndex] {
		names = append(names, node.Name)
	}
	return names
}

func (cluster *auditCluster) waitForNode(
	index int, description string, matches func(admin.NodeAudit) bool,
) (report admin.NodeAudit) {
	cluster.t.Helper()
	devtest.WaitUntil(cluster.t, func(ctx context.Context) (err error) {
		if report, err = cluster.Admin.GetNodeAudit(ctx, cluster.nodes[index].NodeID); err == nil && !matches(report) {
			err = fmt.Errorf("%s: expected %s, got %+v", cluster.nodes[index].Name, description, report)
		}
		return err
	})
	return report
}

func (cluster *auditCluster) waitForState(index int, state fleet.State) admin.NodeAudit {
	cluster.t.Helper()
	return cluster.waitForNode(index, string(state), func(report admin.NodeAudit) bool { return report.State == state })
}

// waitForAllNodes waits until every node matches, except those at cheaterIndexes.
func (cluster *auditCluster) waitForAllNodes(
	description string, cheaterIndexes []int, matches func(admin.Node) bool,
) (nodes []admin.Node) {
	cluster.t.Helper()
	devtest.WaitUntil(cluster.t, func(ctx context.Context) (err error) {
		nodes, err = cluster.Admin.ListNodes(ctx)
		nodes = slices.DeleteFunc(nodes, func(node admin.Node) bool {
			return slices.ContainsFunc(cheaterIndexes, func(index int) bool {
				return cluster.nodes[index].NodeID == node.NodeID.String()
			})
		})
		for _, node := range nodes {
			if !matches(node) {
				return fmt.Errorf("expected %s on every node, got %+v", description, node)
			}
		}
		return err
	})
	return nodes
}

// requireNoPenalty waits until every honest node has passed a further audit and owes
// none, and checks that none has ever failed one.
func (cluster *auditCluster) requireNoPenalty(cheaterIndexes ...int) []admin.Node {
	cluster.t.Helper()
	passedBefore := map[string]uint64{}
	for _, node := range cluster.waitForAllNodes("a record", cheaterIndexes, func(admin.Node) bool { return true }) {
		passedBefore[node.NodeID.String()] = node.AuditsPassed
	}
	return cluster.waitForAllNodes("no penalty", cheaterIndexes, func(node admin.Node) bool {
		if node.AuditsFailed > 0 || node.Facts.HasAny(fleet.Suspended|fleet.Disqualified) {
			cluster.t.Fatalf("honest node was penalized: %+v", node)
		}
		return node.State == fleet.StateOnline && node.AuditsPending == 0 &&
			node.AuditsPassed > passedBefore[node.NodeID.String()]
	})
}

func (cluster *auditCluster) runNodeCommand(action string, index int) (report admin.NodeAudit) {
	cluster.t.Helper()
	output := cluster.Run(cluster.t, "nimbara", "admin", "node", action, cluster.nodes[index].NodeID[:12], "--json")
	testcheck.RequireNoError(cluster.t, json.Unmarshal(output, &report))
	return report
}
