package transfer_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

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

func TestSuspendedUploadsResumeWithinTheLimit(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		config := cluster.newSchedulerConfig(nil)
		config.ReceivedSize = new(atomic.Int64)
		scheduler := transfer.NewScheduler(config)
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // A call that would wait fails instead.
		var admissions []*transfer.UploadAdmission
		for {
			admission, err := scheduler.AdmitUpload(ctx, 10<<10)
			if err != nil {
				break
			}
			admission.SuspendCharge()
			admissions = append(admissions, admission)
		}
		resumedCount := 0
		for resumedCount < len(admissions) && admissions[resumedCount].ResumeCharge(ctx) == nil {
			resumedCount++
		}
		if len(admissions) < 1000 || resumedCount < 16 || resumedCount > 64 {
			t.Errorf("%d of %d uploads resumed, expected 16 to 64 of at least 1000", resumedCount, len(admissions))
		}
	})
}
