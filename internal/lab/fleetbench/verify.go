package fleetbench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/operator/verify"
)

type verifyOptions struct {
	cheaterIDs, auditOnlyIDs []string
	bucketName               string
	sampleFraction           float64
	verdictTimeout           time.Duration
}

type verifyResult struct {
	storm.NodeFigures
	serviceFigures
	verify.Report
}

// serviceFigures counts the results of the service scores.
type serviceFigures struct {
	AuditOnlyCaught      int `json:"audit_only_caught"`
	AuditOnlyMissed      int `json:"audit_only_missed"`
	HonestNodesUnserving int `json:"honest_nodes_unserving"`
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify",
		Short: "Wait for verdicts and repair, then check the nodes' audit records and every listed piece",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if isInRange := options.sampleFraction > 0 && options.sampleFraction <= 1; !isInRange {
				return fmt.Errorf("--sample is %v, expected above 0 and at most 1", options.sampleFraction)
			}
			return runSession(command, func(session *testbed.Session) error {
				result, err := options.verifyCluster(command.Context(), session)
				if err != nil {
					return err
				}
				return errors.Join(testbed.PrintResult(command, result), options.checkResult(result))
			})
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.cheaterIDs, "cheaters", nil, "IDs of the nodes whose pieces you damaged")
	flags.StringSliceVar(&options.auditOnlyIDs, "audit-only", nil, "IDs of the nodes that pass audits but refuse reads")
	flags.DurationVar(&options.verdictTimeout, "verdict-timeout", storm.DefaultVerdictTimeout,
		"time after which an undetected cheater or audit-only node is missed")
	flags.StringVar(&options.bucketName, "bucket", "", "verify only the segments of this bucket")
	flags.Float64Var(&options.sampleFraction, "sample", 1, "verify this random fraction of the segments")
	return command
}

func (options verifyOptions) verifyCluster(ctx context.Context, session *testbed.Session) (verifyResult, error) {
	var result verifyResult
	var err error
	scope := verify.Scope{SampleFraction: options.sampleFraction}
	if options.bucketName != "" {
		if scope.Bucket, err = verify.ResolveBucket(ctx, session.Router, options.bucketName); err != nil {
			return result, err
		}
	}
	result.serviceFigures = options.waitForUnserving(ctx, session.Fleet)
	cheaterIDs := storm.NodeIDSet{}
	for _, id := range options.cheaterIDs {
		cheaterIDs[id] = true
	}
	if err := result.CheckNodes(ctx, session, cheaterIDs, options.verdictTimeout, defaultRepairTimeout); err != nil {
		return result, err
	}
	session.Logf("%+v, %+v; verifying pieces", result.NodeFigures, result.serviceFigures)
	result.Report, err = session.VerifyPieces(ctx, scope)
	return result, err
}

// waitForUnserving returns once every audit-only node is unserving, or after verdictTimeout.
func (options verifyOptions) waitForUnserving(ctx context.Context, source fleet.Source) serviceFigures {
	ctx, cancel := context.WithTimeout(ctx, options.verdictTimeout)
	defer cancel()
	for {
		view, changed := source.GetView()
		figures := options.countUnserving(view.Nodes)
		if figures.AuditOnlyMissed == 0 {
			return figures
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return figures
		}
	}
}

func (options verifyOptions) countUnserving(nodes *fleet.Table) (figures serviceFigures) {
	for node := range nodes.AllNodes() {
		switch {
		case !node.Facts.HasAny(fleet.Unserving):
		case slices.Contains(options.auditOnlyIDs, node.ID.String()):
			figures.AuditOnlyCaught++
		case !slices.Contains(options.cheaterIDs, node.ID.String()):
			figures.HonestNodesUnserving++
		}
	}
	figures.AuditOnlyMissed = len(options.auditOnlyIDs) - figures.AuditOnlyCaught
	return figures
}

func (options verifyOptions) checkResult(result verifyResult) error {
	var failures []error
	requireZero := func(count int, description string) {
		if count > 0 {
			failures = append(failures, fmt.Errorf("%d %s, expected 0", count, description))
		}
	}
	requireZero(result.Unrecoverable, "segments are unrecoverable")
	requireZero(result.BelowThreshold, "segments are below the threshold")
	requireZero(result.CheatersMissed, "cheaters have no verdict")
	requireZero(result.AuditOnlyMissed, "audit-only nodes count as serving")
	requireZero(result.HonestNodesPenalised, "honest nodes have a failed audit or a verdict")
	requireZero(result.HonestNodesUnserving, "honest nodes are unserving")
	for _, node := range result.Nodes {
		if !slices.Contains(options.cheaterIDs, node.ID.String()) {
			requireZero(int(node.CountInvalid()), "pieces are missing or corrupt on honest node "+node.ID.String())
		}
	}
	return errors.Join(failures...)
}
