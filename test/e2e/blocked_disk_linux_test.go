package e2e

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// waitForNextHeartbeat returns once node is online, and has sent a heartbeat since the call.
func waitForNextHeartbeat(t *testing.T, cluster *devtest.Cluster, node devcluster.Process) {
	startedAt := time.Now()
	devtest.WaitUntil(t, func(ctx context.Context) error {
		maxAge := time.Since(startedAt).Seconds()
		members, err := cluster.Admin.ListMembers(ctx)
		for _, member := range members {
			if member.NodeID.String() == node.NodeID && !member.Offline && member.Heartbeat != nil && member.Heartbeat.AgeSeconds < maxAge {
				return nil
			}
		}
		return cmp.Or(err, fmt.Errorf("%s is offline, or has sent no heartbeat for %.0f s", node.Name, maxAge))
	})
}

// A system call that blocks without releasing its scheduler processor would pause the whole node.
func TestNodeServesReadsWhileItsFileSystemBlocksWrites(t *testing.T) {
	t.Parallel()
	// Small, spaced writes to a fast disk are those for which such a call would save CPU time.
	const objectCount, objectSize, uploadInterval = 60, 30_000, 40 * time.Millisecond
	// Every upload needs every node.
	cluster := devtest.Start(t, devtest.NewShape(ids.MinimumCommitPieces), map[string]string{"repair.paused": "true"})
	nodes, err := cluster.ListProcesses(devcluster.RoleNode)
	testcheck.RequireNoError(t, err)
	node := nodes[0]
	imageDirectory, err := os.MkdirTemp("/dev/shm", "nimbara-disk-")
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, os.RemoveAll(imageDirectory)) })
	mountPoint := testcheck.MountFileSystem(t, imageDirectory, "ext4", 1<<30)
	dataDirectory := filepath.Join(mountPoint, "node")
	testcheck.RequireNoError(t, cluster.Terminate(node.Name))
	testcheck.RequireNoError(t, exec.Command("cp", "-a", node.DataDirectory, dataDirectory).Run())
	// An idle node has one processor, unless it inherits GOMAXPROCS. A second one would conceal the pause.
	testcheck.RequireNoError(t, cluster.StartWith(node.Name,
		"/usr/bin/env", "GOMAXPROCS=1", cluster.GetProgramPath("nimbara-node"), "run", "--data-dir", dataDirectory))
	waitForNextHeartbeat(t, cluster, node)

	_, err = cluster.Client.CreateBucket(t.Context(), "bucket")
	testcheck.RequireNoError(t, err)
	putObject := func(ctx context.Context, index int) error {
		content := bytes.NewReader(generateSeededBytes(index, objectSize))
		_, err := cluster.Client.Put(ctx, "bucket", fmt.Sprint(index), content, objectSize, client.PutOptions{})
		return err
	}
	for index := range objectCount {
		devtest.WaitUntil(t, func(ctx context.Context) error { return putObject(ctx, index) })
		time.Sleep(uploadInterval)
	}
	testcheck.RequireNoError(t, exec.Command("fsfreeze", "--freeze", mountPoint).Run())
	defer func() { testcheck.RequireNoError(t, exec.Command("fsfreeze", "--unfreeze", mountPoint).Run()) }()
	statusOutput := make(chan []byte, 1)
	statusCommand := cluster.NewCommand(t, "nimbara-node", "status", "--data-dir", dataDirectory)
	go func() {
		output, _ := statusCommand.Output() // The output shows a failure too.
		statusOutput <- output
	}()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if putObject(ctx, objectCount) == nil {
		t.Fatal("an upload has succeeded, expected a blocked write")
	}

	waitForNextHeartbeat(t, cluster, node)
	devtest.WaitUntil(t, func(context.Context) error {
		if report := runVerify(t, cluster); report.UnreadPieces > 0 {
			return fmt.Errorf("verify has left %d pieces unread, expected 0", report.UnreadPieces)
		}
		return nil
	})
	select {
	case output := <-statusOutput:
		if !bytes.Contains(output, []byte("has been blocked")) {
			t.Errorf("status printed %q, expected the blocked write", output)
		}
	case <-time.After(devtest.WaitTimeout):
		t.Errorf("status has not exited within %s", devtest.WaitTimeout)
	}
}
