package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/linkshare"
)

const (
	// maxUploadBacklog is about half of the shortest time that a default ticket leaves for the puts.
	maxUploadBacklog = 2 * time.Minute
	// Below minUploadBacklog any segment starts, so that the uplink does not idle during the last puts.
	minUploadBacklog      = 10 * time.Second
	admissionPollInterval = 20 * time.Millisecond
	// minSegmentCharge admits about 50 tiny segments on an uplink of 2 Mbit/s. Their commits share that link
	// with the puts, and must cross it within seconds. Those of 128 segments time out.
	minSegmentCharge = 640 << 10
)

// uploadBacklog counts the bytes of the admitted segments of one lane.
type uploadBacklog struct {
	totalSize atomic.Int64
	// suspendedSize is the part of totalSize whose admissions are suspended.
	suspendedSize atomic.Int64
}

// UploadAdmission counts the pieces of one segment against the process's uplink. It is not safe for
// concurrent use.
type UploadAdmission struct {
	scheduler *Scheduler
	backlog   *uploadBacklog
	size      int
	// commitCharge is counted in addition to size until the commit.
	commitCharge int
	isSuspended  bool
}

// AdmitUpload waits until the uplink is known to carry size more bytes in time. It precedes the request for a
// ticket, which would otherwise expire while many segments share a slow link. The only error is that of ctx.
func (scheduler *Scheduler) AdmitUpload(ctx context.Context, size int) (*UploadAdmission, error) {
	// Small segments have a backlog of their own, so that they never wait for large ones.
	backlog := &scheduler.uploadBacklogs[selectLane(size/ids.TotalPieces)]
	admission := &UploadAdmission{scheduler: scheduler, backlog: backlog, size: size}
	if err := admission.waitForUplink(ctx); err != nil {
		return nil, err
	}
	return admission, nil
}

// waitForUplink adds the uncounted bytes of a new or suspended admission to its backlog.
func (admission *UploadAdmission) waitForUplink(ctx context.Context) error {
	var commitCharge int
	// A gateway has no slow link, and its accounts must not wait for each other's segments.
	if mayHaveSlowLink := admission.scheduler.config.ReceivedSize != nil; mayHaveSlowLink {
		commitCharge = max(minSegmentCharge-admission.size, 0)
	}
	for {
		totalSize := admission.backlog.totalSize.Load()
		precedingSize := totalSize
		addedSize := admission.size + commitCharge
		if admission.isSuspended { // Suspended admissions would deadlock if they waited for each other.
			precedingSize = max(totalSize-admission.backlog.suspendedSize.Load(), 0)
			addedSize = commitCharge
		}
		rate := admission.scheduler.getUplinkRate(admission.size / ids.TotalPieces)
		backlog := getTransferTime(int(precedingSize), rate)
		if backlog > minUploadBacklog && backlog+getTransferTime(addedSize, rate) > maxUploadBacklog {
			if err := poll.SleepFor(ctx, admissionPollInterval); err != nil {
				return err
			}
		} else if admission.backlog.totalSize.CompareAndSwap(totalSize, totalSize+int64(addedSize)) {
			admission.commitCharge = commitCharge
			return nil
		}
	}
}

// SuspendCharge releases the commit charge of a segment that waits for an unavailable shard, and so sends nothing.
func (admission *UploadAdmission) SuspendCharge() {
	if admission.commitCharge > 0 {
		admission.RecordCommit()
		admission.isSuspended = true
		admission.backlog.suspendedSize.Add(int64(admission.size))
	}
}

// ResumeCharge waits for the charge that SuspendCharge has released, if any. The only error is that of ctx.
func (admission *UploadAdmission) ResumeCharge(ctx context.Context) error {
	if !admission.isSuspended {
		return nil
	}
	defer admission.endSuspension()
	return admission.waitForUplink(ctx)
}

func (admission *UploadAdmission) endSuspension() {
	if admission.isSuspended {
		admission.isSuspended = false
		admission.backlog.suspendedSize.Add(int64(-admission.size))
	}
}

// getUplinkRate returns the bytes per second at which pieces of pieceSize bytes are known to be sent.
func (scheduler *Scheduler) getUplinkRate(pieceSize int) float64 {
	uplink := &scheduler.directions[directionWrite]
	latency := scheduler.getLinkLatency(pieceSize)
	if selectLane(pieceSize) == laneSmall {
		return uplink.ownWindow.GetRate(latency)
	}
	// A permit carries no bytes during the round trip of its put.
	sendTime := getTransferTime(pieceSize, linkshare.TargetBytesPerSecond)
	return uplink.ownLink.GetRate() * sendTime.Seconds() / (sendTime + latency).Seconds()
}

// RecordCommit states that only late pieces remain, so that their silent nodes delay no other segment.
func (admission *UploadAdmission) RecordCommit() {
	admission.backlog.totalSize.Add(int64(-admission.commitCharge))
	admission.commitCharge = 0
}

// Shrink states that at most size bytes remain to be sent. The last call has a size of 0.
func (admission *UploadAdmission) Shrink(size int) {
	admission.endSuspension()
	if size == 0 {
		admission.RecordCommit()
	}
	if size < admission.size {
		admission.backlog.totalSize.Add(int64(size - admission.size))
		admission.size = size
	}
}
