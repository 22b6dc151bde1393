package inspect

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/base/processlimit"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// maxListedNodes bounds the text report. The JSON report lists every node.
	maxListedNodes = 20
	// reservedDescriptorCount covers the standard streams, the coordinators and name resolution.
	reservedDescriptorCount = 48
	minConnectionCount      = 3
)

type verifyOptions struct {
	bucketName     string
	sampleFraction float64
	nodeTimeout    time.Duration
	restarts       *bool
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify",
		Short: "Read every listed piece from its node and check it against the segment root",
		Long: "Read every listed piece from its node and check it against the segment root.\n\n" +
			"It penalises no node and changes no record. The exit status is 0 whenever the report is complete.\n" +
			"An interrupted run resumes if it is repeated within a day.",
		Args: cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if isInRange := options.sampleFraction > 0 && options.sampleFraction <= 1; !isInRange {
				return fmt.Errorf("--sample is %v, expected above 0 and at most 1", options.sampleFraction)
			}
			if options.nodeTimeout <= 0 {
				return fmt.Errorf("--node-timeout is %s, expected a positive duration", options.nodeTimeout)
			}
			return nil
		},
	}
	command.Flags().StringVar(&options.bucketName, "bucket", "", "verify only this bucket")
	command.Flags().Float64Var(&options.sampleFraction, "sample", 1, "verify this random fraction of the segments")
	command.Flags().DurationVar(
		&options.nodeTimeout, "node-timeout", verify.DefaultNodeTimeout, "how long a node may be silent",
	)
	options.restarts = addRestartFlag(command)
	return bindAction(command, options.verifyCluster, formatVerification)
}

func (options *verifyOptions) verifyCluster(
	ctx context.Context, cluster cluster, _ []string,
) (report verify.Report, err error) {
	scope := verify.Scope{SampleFraction: options.sampleFraction}
	if options.bucketName != "" {
		if scope.Bucket, err = verify.ResolveBucket(ctx, cluster.coordinators, options.bucketName); err != nil {
			return report, err
		}
	}
	config, stop := cluster.startVerifier(ctx, options.nodeTimeout)
	defer stop()
	name := fmt.Sprintf("verify-bucket-%d-sample-%v", scope.Bucket, scope.SampleFraction)
	config.Checkpoint = newCheckpointFile(name, *options.restarts)
	return verify.VerifyCluster(ctx, config, cluster.coordinators, scope)
}

func addRestartFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("restart", false, "start at the first segment, even if an interrupted run could be resumed")
}

// newCheckpointFile returns a file in the admin's bundle, which belongs to one cluster.
func newCheckpointFile(name string, restarts bool) *verify.CheckpointFile {
	path := filepath.Join(filepath.Dir(os.Getenv(config.ClientVariable)), name+".checkpoint")
	file := &verify.CheckpointFile{Path: path, MinInterval: progressInterval, Log: os.Stderr}
	if restarts {
		file.Remove()
	}
	return file
}

// startVerifier returns the dependencies of a verification, which are valid until stop.
func (cluster cluster) startVerifier(
	ctx context.Context, nodeTimeout time.Duration,
) (config verify.Config, stop func()) {
	descriptorLimit := processlimit.GetDescriptorLimit()
	progress := &scanProgress{shardCount: cluster.shardCount, segmentCounts: map[string]int{}}
	pool := piecerpc.NewPool(piecerpc.PoolConfig{
		MaxConnections: max(min(descriptorLimit*3/4, descriptorLimit-reservedDescriptorCount), minConnectionCount),
		ReceivedSize:   &progress.receivedSize,
	})
	// A long run must learn of the nodes that join or move meanwhile.
	ctx, cancel := context.WithCancel(ctx)
	var watcher errgroup.Group
	watcher.Go(func() error { return cluster.fleet.Run(ctx) })
	watcher.Go(func() error {
		poll.RunAtEachTick(ctx, progressInterval, func() { progress.writeLine(os.Stderr) })
		return nil
	})
	return verify.Config{Cluster: cluster.fleet, Pool: pool, NodeTimeout: nodeTimeout, ObservePage: progress.observePage}, func() {
		cancel()
		_ = watcher.Wait() // Run ends only because it was canceled.
		pool.Close()
	}
}

func formatVerification(report verify.Report) []string {
	if report.Segments == 0 {
		return []string{"No segment is in the scope and sample, so nothing was verified."}
	}
	lines := []string{
		fmt.Sprintf("segments\t%d", report.Segments),
		fmt.Sprintf("below threshold\t%d (%d await repair, %d by unread pieces, %d by missing or corrupt pieces)",
			report.BelowThreshold, report.Causes.AwaitingRepair, report.Causes.Unread, report.Causes.Invalid),
		fmt.Sprintf("unrecoverable\t%d", report.Unrecoverable),
		fmt.Sprintf("fewest verified pieces\t%d", report.MinVerifiedPieces),
		fmt.Sprintf("pieces\t%d verified, %s", report.VerifiedPieces, formatDefects(report.DefectCounts)),
		"counted as healthy\t" + formatDefects(report.Unexpected),
		fmt.Sprintf("unreachable nodes\t%d", report.UnreachableNodes),
	}
	for _, id := range report.UnrecoverableSegments {
		lines = append(lines, fmt.Sprintf("unrecoverable segment\t%s", id))
	}
	for _, node := range report.Nodes[:min(len(report.Nodes), maxListedNodes)] {
		line := fmt.Sprintf("node\t%s at %q, %s: %s",
			node.ID, node.Address, node.State.DescribeWith(node.Offline), formatDefects(node.DefectCounts))
		if node.LastError != "" {
			line += fmt.Sprintf(" (%q)", node.LastError)
		}
		lines = append(lines, line)
	}
	if omittedCount := len(report.Nodes) - maxListedNodes; omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("more nodes\t%d, listed by --json", omittedCount))
	}
	return lines
}

func formatDefects(counts verify.DefectCounts) string {
	return fmt.Sprintf("%d missing, %d corrupt, %d unread",
		counts.MissingPieces, counts.CorruptPieces, counts.UnreadPieces)
}
