package transfer

import (
	"context"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// maxUploadBacklog is about half of the shortest time that a default ticket leaves for the puts.
	maxUploadBacklog = 2 * time.Minute
	// Below minUploadBacklog any segment starts, so that the uplink does not idle during the last puts.
	minUploadBacklog      = 10 * time.Second
	admissionPollInterval = 20 * time.Millisecond
)

// UploadAdmission counts the pieces of one segment against the process's uplink. It is not safe for
// concurrent use.
type UploadAdmission struct {
	scheduler *Scheduler
	size      int
}

// AdmitUpload waits until the uplink is known to carry size more bytes in time. It precedes the request for a
// ticket, which would otherwise expire while many segments share a slow link. The only error is that of ctx.
func (scheduler *Scheduler) AdmitUpload(ctx context.Context, size int) (*UploadAdmission, error) {
	if size <= ids.TotalPieces*maxSmallCallSize {
		return &UploadAdmission{scheduler: scheduler}, nil
	}
	for {
		backlogSize := scheduler.uploadBacklogSize.Load()
		rate := scheduler.directions[directionWrite].ownLink.GetRate()
		backlog := getTransferTime(int(backlogSize), rate)
		if backlog > minUploadBacklog && backlog+getTransferTime(size, rate) > maxUploadBacklog {
			if err := poll.SleepFor(ctx, admissionPollInterval); err != nil {
				return nil, err
			}
		} else if scheduler.uploadBacklogSize.CompareAndSwap(backlogSize, backlogSize+int64(size)) {
			return &UploadAdmission{scheduler: scheduler, size: size}, nil
		}
	}
}

// Shrink states that at most size bytes remain to be sent. The last call has a size of 0.
func (admission *UploadAdmission) Shrink(size int) {
	if size < admission.size {
		admission.scheduler.uploadBacklogSize.Add(int64(size - admission.size))
		admission.size = size
	}
}
