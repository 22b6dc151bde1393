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

// UploadAdmission counts the pieces of one segment against the process's uplink. It is not safe for
// concurrent use.
type UploadAdmission struct {
	backlogSize *atomic.Int64
	size        int
	// commitCharge is counted in addition to size until the commit.
	commitCharge int
}

// AdmitUpload waits until the uplink is known to carry size more bytes in time. It precedes the request for a
// ticket, which would otherwise expire while many segments share a slow link. The only error is that of ctx.
func (scheduler *Scheduler) AdmitUpload(ctx context.Context, size int) (*UploadAdmission, error) {
	// Small segments have a backlog of their own, so that they never wait for large ones.
	pieceSize := size / ids.TotalPieces
	totalSize := &scheduler.uploadBacklogSizes[selectLane(pieceSize)]
	admission := &UploadAdmission{backlogSize: totalSize, size: size}
	// A gateway has no slow link, and its accounts must not wait for each other's segments.
	if mayHaveSlowLink := scheduler.config.ReceivedSize != nil; mayHaveSlowLink {
		admission.commitCharge = max(minSegmentCharge-size, 0)
	}
	size += admission.commitCharge
	for {
		backlogSize := totalSize.Load()
		rate := scheduler.getUplinkRate(pieceSize)
		backlog := getTransferTime(int(backlogSize), rate)
		if backlog > minUploadBacklog && backlog+getTransferTime(size, rate) > maxUploadBacklog {
			if err := poll.SleepFor(ctx, admissionPollInterval); err != nil {
				return nil, err
			}
		} else if totalSize.CompareAndSwap(backlogSize, backlogSize+int64(size)) {
			return admission, nil
		}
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
	admission.backlogSize.Add(int64(-admission.commitCharge))
	admission.commitCharge = 0
}

// Shrink states that at most size bytes remain to be sent. The last call has a size of 0.
func (admission *UploadAdmission) Shrink(size int) {
	if size == 0 {
		admission.RecordCommit()
	}
	if size < admission.size {
		admission.backlogSize.Add(int64(size - admission.size))
		admission.size = size
	}
}
