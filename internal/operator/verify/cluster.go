package verify

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const (
	// A page costs a connection to each of its nodes if those outnumber the pool. mergedPageSegments gives each
	// of 20,000 nodes 65 pieces, and takes 40 MB.
	mergedPageSegments = 16 << 10
	// mergedPageBytes of pieces outweigh the handshakes, and bound the work that an interruption repeats.
	mergedPageBytes = 16 << 30
)

// verificationCheckpoint has the report of the segments up to LastSegment.
type verificationCheckpoint struct {
	LastSegment ids.SegmentID `json:"last_segment"`
	Report      Report        `json:"report"`
}

// VerifyCluster is VerifySegments for the records in scope. It resumes from config.Checkpoint. The router needs role admin.
func VerifyCluster(ctx context.Context, config Config, coordinators *router.Router, scope Scope) (Report, error) {
	parameters := fmt.Sprintf("incarnation %d, bucket %d, sample %v", coordinators.GetIncarnation(), scope.Bucket, scope.SampleFraction)
	return verifyFromCheckpoint(ctx, config, parameters, func(lastSegment ids.SegmentID) PageSource {
		scope.After = lastSegment
		return MergePages(NewClusterSource(coordinators, scope), mergedPageSegments, mergedPageBytes)
	})
}

// verifyFromCheckpoint requires that the result of newSource has the segments after lastSegment, in ascending order.
func verifyFromCheckpoint(ctx context.Context, config Config, parameters string, newSource func(lastSegment ids.SegmentID) PageSource,
) (Report, error) {
	run := newVerifier(config)
	var lastSegment ids.SegmentID
	if earlier := LoadCheckpoint[verificationCheckpoint](config.Checkpoint, parameters); earlier != nil {
		lastSegment = earlier.LastSegment
		run.resumeReport(earlier.Report)
	}
	report, err := run.verifyPages(ctx, newSource(lastSegment), func(page []record.View) {
		config.Checkpoint.SaveIfDue(func() any {
			return verificationCheckpoint{LastSegment: page[len(page)-1].GetID(), Report: run.completeReport()}
		})
	})
	if err == nil {
		config.Checkpoint.Remove()
	}
	return report, err
}
