package fleetbench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"syscall"
)

const cheaterDropFraction = "0.5"

func (run *hostRun) runNodes(ctx context.Context) error {
	nodes, err := run.startProcess(ctx, io.Discard, "nimbara-lab", "fleet", "nodes",
		"--dir", run.getPath("nodes"), "--host", run.host.address, "--region", run.host.region,
		"--first-port", strconv.Itoa(run.host.port), "--count", strconv.Itoa(run.plan.NodesPerHost))
	switch {
	case err != nil:
		return err
	case run.host.hasCheater || run.host.hasAuditOnlyNode:
		return run.runFaultyNode(ctx)
	case run.host.region != run.plan.LostRegion:
		return nil
	}
	if _, err := run.waitForEvent(ctx, eventLoss); err != nil {
		return err
	}
	if run.options.cutCommand == "" {
		return nodes.signalGroup(syscall.SIGSTOP)
	}
	if output, err := exec.CommandContext(ctx, "sh", "-c", run.options.cutCommand).CombinedOutput(); err != nil {
		return fmt.Errorf("--cut-command: %w: %s", err, output)
	}
	return nil
}

// runFaultyNode runs an honest node during the preload, and then restarts it with its fault.
func (run *hostRun) runFaultyNode(ctx context.Context) error {
	options := nodesOptions{
		directory: run.getPath("faulty"), host: run.host.address, region: run.host.region,
		allocation: defaultAllocation, count: 1, firstPort: run.host.port + run.plan.NodesPerHost,
	}
	var nodeID bytes.Buffer
	if err := initMissingNodes(ctx, run.options.getAdminConfigPath(), options, &nodeID); err != nil {
		return err
	}
	directoryFlag := "--data-dir=" + options.getDataDirectory(0)
	node, err := run.startProcess(ctx, run.log, "nimbara-node", "run", directoryFlag)
	if err != nil {
		return err
	}
	if _, err := run.waitForEvent(ctx, eventPreloaded); err != nil {
		return err
	}
	node.stop(syscall.SIGTERM)
	if run.host.hasAuditOnlyNode {
		_, err = run.startProcess(ctx, run.log, "nimbara-lab", "node", directoryFlag, "--behavior", "retries-only")
	} else if err = run.newCommand(ctx, run.log, "nimbara-lab", "damage", directoryFlag, "--drop", cheaterDropFraction).Run(); err == nil {
		_, err = run.startProcess(ctx, run.log, "nimbara-node", "run", directoryFlag)
	}
	if err != nil {
		return err
	}
	return run.sendFile(ctx, fileFaultyNodeID, bytes.TrimSpace(nodeID.Bytes()))
}
