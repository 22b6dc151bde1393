package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// corruptTables overwrites some bytes in the middle of every large table of the state database.
func corruptTables(t *testing.T, dataDirectory string) {
	tables, err := filepath.Glob(filepath.Join(dataDirectory, "state", "*.sst"))
	testcheck.RequireNoError(t, err)
	for _, table := range tables {
		content, err := os.ReadFile(table)
		testcheck.RequireNoError(t, err)
		if len(content) > 100<<10 {
			copy(content[len(content)*2/3:], "damage")
			testcheck.RequireNoError(t, os.WriteFile(table, content, 0o600))
		}
	}
}

func TestCoordinatorStopsAtACorruptBlockAndAnotherLeads(t *testing.T) {
	t.Parallel()
	const objectCount = 600
	shape := devtest.NewShape(40)
	shape.ShardCount = 1
	cluster := devtest.Start(t, shape, nil)
	_, err := cluster.Client.CreateBucket(t.Context(), "bucket")
	testcheck.RequireNoError(t, err)
	for index := range objectCount {
		content := strings.NewReader("x")
		_, err := cluster.Client.Put(t.Context(), "bucket", fmt.Sprint(index), content, 1, client.PutOptions{})
		testcheck.RequireNoError(t, err)
	}
	coordinators, err := cluster.ListProcesses(devcluster.RoleCoordinator)
	testcheck.RequireNoError(t, err)
	damaged := coordinators[0]
	testcheck.RequireNoError(t, cluster.Terminate(damaged.Name)) // A shutdown flushes the rows.
	corruptTables(t, damaged.DataDirectory)
	testcheck.RequireNoError(t, cluster.Start(damaged.Name))

	// Only a leader scans, so the others hand over their groups until the damaged one has led the shard.
	devtest.WaitUntil(t, func(ctx context.Context) error {
		if isRunning, err := cluster.IsRunning(damaged.Name); err != nil || !isRunning {
			return err
		}
		for _, coordinator := range coordinators {
			if _, err := coordinator.FetchPage(ctx, "/ready"); err != nil {
				return err
			}
		}
		topology, err := cluster.Router.GetTopology(ctx)
		if err == nil && topology.Leaders[1] != "" && topology.Leaders[1] != damaged.Name {
			err = errors.Join(cluster.Terminate(topology.Leaders[1]), cluster.Start(topology.Leaders[1]))
		}
		return errors.Join(err, fmt.Errorf("%s is still running", damaged.Name))
	})
	if tail := cluster.ReadLogTail(damaged.Name, 15); !strings.Contains(tail, ".sst is corrupt") {
		t.Errorf("the log ends with %q, expected the corrupt file", tail)
	}

	testcheck.RequireNoError(t, errors.Join(os.RemoveAll(damaged.DataDirectory), cluster.Start(damaged.Name)))
	cluster.WaitForStatus(t, "a complete scan", func(status admin.Status) bool {
		return status.Segments.Total == objectCount
	})
}
