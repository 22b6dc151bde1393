package listing

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/lab/storm"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/lab/workload"
	"github.com/nimbara/nimbara/internal/model/settings"
)

const (
	// injuredPieceCount makes a repair urgent, so that it does not yield to the customers' latency.
	injuredPieceCount  = 40
	maxUploadAttempts  = 10
	injuredObjectSize  = 1 << 10
	repairPollInterval = 100 * time.Millisecond
)

// repairLoad measures the repair of small segments, whose cost is mostly the coordinators'.
type repairLoad struct {
	bed          *testbed.Testbed
	segmentCount int
	// duration ends a measurement in which segments remain.
	duration time.Duration
}

func (load repairLoad) setPaused(ctx context.Context, isPaused bool) error {
	return load.bed.Admin.SetSettings(ctx, map[string]string{settings.RepairPaused.GetName(): strconv.FormatBool(isPaused)})
}

// injureSegments pauses repair, and uploads objects with too few pieces.
func (load repairLoad) injureSegments(ctx context.Context, name string) error {
	load.bed.Logf("Uploading %d segments with %d pieces", load.segmentCount, injuredPieceCount)
	if err := load.setPaused(ctx, true); err != nil {
		return err
	}
	if err := load.bed.Gateways[0].CreateBucket(ctx, name); err != nil {
		return err
	}
	store := workload.ClientStore{Client: load.bed.Client, MaxPieces: injuredPieceCount}
	return workload.ForEachIndex(load.segmentCount, preloadConcurrency, func(index int) error {
		// So few pieces are sometimes too concentrated in one region.
		for attemptCount := 1; ; attemptCount++ {
			err := store.Put(ctx, name, strconv.Itoa(index), make([]byte, injuredObjectSize))
			if !errors.Is(err, client.ErrTooFewPieces) || attemptCount == maxUploadAttempts {
				return err
			}
		}
	})
}

// measureRate resumes repair, and returns its segments a second until 90% are repaired.
func (load repairLoad) measureRate(ctx context.Context) (float64, error) {
	initialCount, err := storm.CountRepairedSegments(ctx, load.bed.Session)
	if err != nil {
		return 0, err
	}
	if err := load.setPaused(ctx, false); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	for {
		if err := poll.SleepFor(ctx, repairPollInterval); err != nil {
			return 0, err
		}
		count, err := storm.CountRepairedSegments(ctx, load.bed.Session)
		if err != nil {
			return 0, fmt.Errorf("count the repaired segments: %w", err)
		}
		repairedCount := float64(count - initialCount)
		if elapsed := time.Since(startedAt); repairedCount >= 0.9*float64(load.segmentCount) || elapsed >= load.duration {
			return repairedCount / elapsed.Seconds(), nil
		}
	}
}
