package e2e

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// While one of three regions counts as online but stores nothing, no upload survives the loss of a region.
func TestUnreachableNodesWithoutPiecesAreOfflineUntilTheyAnswer(t *testing.T) {
	t.Parallel()
	const nodeCount, unreachableCount = 60, 20
	shape := devtest.NewShape(nodeCount)
	shape.CoordinatorCount = 1
	shape.RegionCount = 3
	cluster := devtest.Start(t, shape, nil)
	_, err := cluster.Client.CreateBucket(t.Context(), "bucket")
	testcheck.RequireNoError(t, err)
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	nodes = slices.DeleteFunc(nodes, func(node devcluster.Process) bool { return node.Region != "region-0" })
	restartNodes := func(getListenAddress func(devcluster.Process) string) {
		var names []string
		for _, node := range nodes {
			config, err := storagenode.LoadConfig(node.DataDirectory)
			testcheck.RequireNoError(t, err)
			config.ListenAddress = getListenAddress(node)
			testcheck.RequireNoError(t, storagenode.SaveConfig(node.DataDirectory, config))
			names = append(names, node.Name)
		}
		testcheck.RequireNoError(t, cluster.Terminate(names...))
		testcheck.RequireNoError(t, cluster.Start(names...))
	}
	hasUnreachableAlert := func(status admin.Status) bool {
		return slices.ContainsFunc(status.Alerts, func(alert admin.Alert) bool { return alert.Name == "nodes_unreachable" })
	}

	restartNodes(func(node devcluster.Process) string {
		_, port, _ := strings.Cut(node.Address, ":")
		return "127.0.0.2:" + port
	})
	cluster.WaitForStatus(t, "offline nodes and an alert", func(status admin.Status) bool {
		return status.Nodes[fleet.StateOffline] == unreachableCount && hasUnreachableAlert(status)
	})
	devtest.WaitUntil(t, func(ctx context.Context) error {
		_, err := cluster.Client.Put(ctx, "bucket", "key", strings.NewReader("a"), 1, client.PutOptions{})
		return err
	})
	devtest.WaitUntil(t, func(context.Context) error {
		const expected = "port forwarding"
		output := cluster.Run(t, "nimbara-node", "status", "--data-dir", nodes[0].DataDirectory)
		if !bytes.Contains(output, []byte(expected)) {
			return fmt.Errorf("the node's status is %q, expected %q in it", output, expected)
		}
		return nil
	})

	restartNodes(func(node devcluster.Process) string { return node.Address })
	cluster.WaitForStatus(t, "online nodes and no alert", func(status admin.Status) bool {
		return status.Nodes[fleet.StateOnline] == nodeCount && !hasUnreachableAlert(status)
	})
}
