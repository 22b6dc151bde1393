// Package demo shows the main job on a local cluster: real files go in through S3,
// five of seven regions are lost, and every file comes back identical.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

const (
	// visibleRepairDuration is about how long the bandwidth cap makes the first repair last.
	visibleRepairDuration = 15 * time.Second
	repairTimeout         = 5 * time.Minute
	statusInterval        = time.Second
)

// NewCommand returns the "demo" command.
func NewCommand() *cobra.Command {
	var sourceDirectory string
	command := &cobra.Command{
		Use:   "demo --source DIR",
		Short: "Store files through S3, lose five of seven regions, and read every file back",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return Run(command.Context(), sourceDirectory, devcluster.Launch{}, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(
		&sourceDirectory, "source", "", fmt.Sprintf("directory to take up to %d files from", maxFileCount),
	)
	cobra.CheckErr(command.MarkFlagRequired("source"))
	return command
}

type demo struct {
	*testbed.Testbed
	files *fileSet
	// stoppedIDs holds the IDs of the killed nodes.
	stoppedIDs map[string]bool
}

// Run returns nil only if every step of the demonstration had its expected result.
func Run(ctx context.Context, sourceDirectory string, launch devcluster.Launch, output io.Writer) error {
	files, err := listFiles(sourceDirectory)
	if err != nil {
		return err
	}
	options := testbed.Options{Launch: launch, Shape: devcluster.DefaultShape, Progress: output}
	return testbed.Run(ctx, options, func(bed *testbed.Testbed) error {
		return (&demo{Testbed: bed, files: files, stoppedIDs: map[string]bool{}}).runSteps(ctx)
	})
}

func (run *demo) runSteps(ctx context.Context) error {
	run.Logf("Uploading %d files (%s) through S3; each segment becomes 80 pieces, of which any 29 rebuild it",
		len(run.files.paths), humanize.Bytes(uint64(run.files.totalSize)))
	if err := run.files.uploadAll(ctx, run.Gateways[0]); err != nil {
		return err
	}
	var originals []record.View
	var pieceBytes uint64
	err := run.VisitSegments(ctx, func(segment record.View) {
		originals = append(originals, segment)
		pieceBytes += uint64(segment.GetPieceSize())
	})
	if err != nil {
		return err
	}

	// Losing three of seven regions makes repair read 29 pieces of a segment and write about 34.
	bandwidthLimit := max(1<<16, pieceBytes*(ids.RequiredPieces+34)/uint64(visibleRepairDuration.Seconds()))
	run.Logf("Capping repair at %s/s, so that its order is visible", humanize.Bytes(bandwidthLimit))
	if err := run.loseRegions(ctx, bandwidthLimit, "region-0", "region-1", "region-2"); err != nil {
		return err
	}
	run.Logf("Removing the cap")
	if err := run.loseRegions(ctx, 0, "region-3"); err != nil {
		return err
	}
	if err := run.killRegions("region-4"); err != nil {
		return err
	}
	if err := run.checkOriginalsAreInsufficient(originals); err != nil {
		return err
	}
	run.Logf("Reading every file back through S3")
	objectCount, err := run.files.compareAll(ctx, run.Gateways[0])
	if err == nil {
		run.Logf("All %d objects are identical to their source files, with %d of %d nodes gone",
			objectCount, len(run.stoppedIDs), devcluster.DefaultShape.NodeCount)
	}
	return err
}

func (run *demo) killRegions(regions ...string) error {
	names, err := run.ListNames(func(process devcluster.Process) bool {
		isLost := slices.Contains(regions, process.Region)
		if isLost {
			run.stoppedIDs[process.NodeID] = true
		}
		return isLost
	})
	run.Logf("Killing the %d nodes of %s", len(names), strings.Join(regions, ", "))
	return errors.Join(err, run.Kill(names...))
}

// loseRegions kills regions and waits, while uploads continue, until no segment is below the threshold.
func (run *demo) loseRegions(ctx context.Context, bandwidthLimit uint64, regions ...string) error {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if err := run.Admin.SetSettings(
		ctx, map[string]string{settings.RepairBandwidthLimit.GetName(): fmt.Sprint(bandwidthLimit)},
	); err != nil {
		return err
	}
	if err := run.killRegions(regions...); err != nil {
		return err
	}
	stopUploads := run.files.startUploads(ctx, run.Gateways[0])
	var offlineSince time.Time
	err := poll.WaitUntil(ctx, statusInterval, func() error {
		requestedAt := time.Now()
		status, err := run.Admin.GetStatus(ctx)
		if err != nil || !status.IsComplete() {
			return errors.Join(err, fmt.Errorf("the status is incomplete: %v", status.Alerts))
		}
		run.logStatus(status)
		if status.Nodes[fleet.StateOffline] < len(run.stoppedIDs) {
			return errors.New("killed nodes are not yet offline")
		}
		if offlineSince.IsZero() {
			offlineSince = time.Now()
		}
		if status.Segments.BelowThreshold > 0 ||
			status.Segments.ScanAgeSeconds > requestedAt.Sub(offlineSince).Seconds() {
			return fmt.Errorf("%d segments are below the threshold", status.Segments.BelowThreshold)
		}
		return nil
	})
	return errors.Join(err, stopUploads())
}

// logStatus draws one bar per health value from 29 to 80.
func (run *demo) logStatus(status admin.Status) {
	bars := []rune(" ▁▂▃▄▅▆▇█")
	var histogram strings.Builder
	for _, count := range status.Segments.HealthHistogram[ids.RequiredPieces:] {
		histogram.WriteRune(bars[min(bits.Len64(count), len(bars)-1)])
	}
	run.Logf("health 29|%s|80  lowest %d  queued %4d  repaired %4d  new uploads %d", histogram.String(),
		status.Segments.MinHealth, status.Repair.Queued, status.Repair.SegmentsRepaired, run.files.countExtraUploads())
}

func (run *demo) checkOriginalsAreInsufficient(originals []record.View) error {
	view, _ := run.Fleet.GetView()
	insufficientCount := 0
	for _, segment := range originals {
		survivorCount := 0
		for number := range ids.PieceNumber(ids.TotalPieces) {
			node := view.Nodes.GetNode(segment.GetSlot(number).Alias)
			if node != nil && !run.stoppedIDs[node.ID.String()] {
				survivorCount++
			}
		}
		if survivorCount < ids.RequiredPieces {
			insufficientCount++
		}
	}
	if insufficientCount == 0 {
		return errors.New("every segment still has 29 original pieces, so the read would not test repair")
	}
	run.Logf("%d of the first %d segments have fewer than 29 original pieces left: they depend on repaired pieces",
		insufficientCount, len(originals))
	return nil
}
