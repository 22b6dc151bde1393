package transfer_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

// countAdmittedUploads returns how many of 256 tiny segments start at once, and then ends them.
func countAdmittedUploads(t *testing.T, scheduler *transfer.Scheduler, isCommitted bool) (admittedCount int) {
	const encodedSize = 10 << 10
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for ; admittedCount < 256; admittedCount++ {
		admission, err := scheduler.AdmitUpload(ctx, encodedSize)
		if err != nil {
			break
		}
		admission.Shrink(1)
		if isCommitted {
			admission.RecordCommit()
		}
		defer admission.Shrink(0)
	}
	return admittedCount
}

func TestTinyUploadsAreLimitedUntilTheUplinkIsKnownToBeFast(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		if count := countAdmittedUploads(t, cluster.newScheduler(nil), false); count != 256 {
			t.Errorf("a gateway admitted %d uploads, expected 256", count)
		}
		config := cluster.newSchedulerConfig(nil)
		config.ReceivedSize = new(atomic.Int64)
		scheduler := transfer.NewScheduler(config)
		if count := countAdmittedUploads(t, scheduler, false); count < 16 || count > 64 {
			t.Errorf("a new client admitted %d uploads, expected 16 to 64", count)
		}
		if count := countAdmittedUploads(t, scheduler, true); count != 256 {
			t.Errorf("beside late pieces, the client admitted %d uploads, expected 256", count)
		}
		var writes []*transfer.Write
		for index := range 16 {
			writes = append(writes, newSegment(t, index, 20_000).newWrites(cluster.holders)...)
		}
		runWritesWithoutCancellation(scheduler, writes)
		if count := countAdmittedUploads(t, scheduler, false); count != 256 {
			t.Errorf("after fast puts, the client admitted %d uploads, expected 256", count)
		}
	})
}

// The last segment of an upload ends with the others that share the uplink, and an S3 client waits 60 s for that.
func TestAdmittedUploadsNeedUnderAMinuteOfTheUplink(t *testing.T) {
	// A new scheduler expects an uplink of 2 Mbit/s.
	const encodedSize, maxSize = 4 << 20, 60 * 2_000_000 / 8
	bug := testcheck.KnownBug{Name: "staging-1", ExpectedError: errors.New("over a minute of the uplink is admitted")}
	runWithFleet(t, 1, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		scheduler := cluster.newScheduler(nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		testcheck.ExpectFailure(t, bug, func() error {
			for admittedSize := 0; ctx.Err() == nil; admittedSize += encodedSize {
				if admittedSize > maxSize {
					return bug.ExpectedError
				}
				_, _ = scheduler.AdmitUpload(ctx, encodedSize) // The loop checks ctx.
			}
			return nil
		})
	})
}
