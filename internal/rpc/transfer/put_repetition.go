package transfer

import (
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/linkshare"
)

// minCongestedPutAge is below the time after which a node closes the connection of a stalled put.
const minCongestedPutAge = 10 * time.Second

// mayHaveFailedInUplinkQueue reports whether this process's other puts can explain the failure of a sent call.
// They can fill a deep queue in the middle of it. The node then closes the stalled connection, and the pool's
// immediate retry fails, because a handshake through that queue exceeds the node's timeout.
func (call *call) mayHaveFailedInUplinkQueue() bool {
	return call.isLargePut() && call.rpc.WasRetried() &&
		call.getAge(time.Now()) >= minCongestedPutAge &&
		call.getOwnLink().GetShare() < linkshare.TargetBytesPerSecond
}

// waitForDrainedUplink makes a failed put unsent again. It lets the puts that wait for a permit go first, and
// returns once they have ended, or maxUnobservedTime after the start of the last.
func (call *call) waitForDrainedUplink() error {
	call.permit.Release()
	call.takeLease().Release()
	call.items.release()
	// An abort that precedes Reset has canceled ctx, which waitForAdmission checks.
	call.rpc.Reset()
	call.setPhase(phaseWaiting)
	call.isStalled.Store(false)
	if err := call.acquirePermit(); err != nil {
		return err
	}
	call.permit.Release()
	deadline := time.Now().Add(maxUnobservedTime)
	for !call.getOwnLink().IsIdle() && time.Now().Before(deadline) {
		if err := poll.SleepFor(call.ctx, admissionPollInterval); err != nil {
			return err
		}
	}
	return nil
}
