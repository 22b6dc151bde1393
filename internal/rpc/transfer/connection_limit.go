package transfer

import (
	"errors"
	"fmt"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// descriptorRetryDelay follows a dial that found no descriptor.
	descriptorRetryDelay = 20 * time.Millisecond
	// descriptorTimeout ends those dials, because the process's other users of descriptors may wait for this call.
	descriptorTimeout = 30 * time.Second
)

// dialNode waits for a free connection in phaseWaiting, so that the delay is not held against the node.
func (call *call) dialNode() error {
	pool := call.session.scheduler.config.Pool
	var deadline time.Time
	for {
		call.setPhase(phaseDialing)
		err := pool.Connect(call.ctx, call.rpc.Node)
		if !errors.Is(err, piecerpc.ErrConnectionLimit) {
			return err
		}
		call.setPhase(phaseWaiting)
		call.pin.Release()
		if !deadline.IsZero() {
			if time.Now().After(deadline) {
				return fmt.Errorf("waited %s: %s: %w", descriptorTimeout, err.Error(), piecerpc.ErrLocal)
			}
			if err := poll.SleepFor(call.ctx, descriptorRetryDelay); err != nil {
				return err
			}
		}
		call.pin, err = pool.WaitForCapacity(call.ctx, call.rpc.Node)
		if err != nil {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(descriptorTimeout)
		}
	}
}

// yieldConnection takes a call that has been replaced, and ends it if it is a read whose connection a substitute may be
// waiting for. A read ends only one request of each holder, so it also finishes if it needs the slow ones. The session's
// mutex is held.
func (call *call) yieldConnection() {
	if call.direction != directionRead || !call.session.scheduler.config.Pool.IsSaturated() {
		return
	}
	hasYielded := false
	for _, request := range call.requests {
		hasYielded = hasYielded || request.read.holderStates[request.holderIndex].hasYielded
	}
	if hasYielded {
		return
	}
	for _, request := range call.requests {
		request.read.holderStates[request.holderIndex].hasYielded = true
	}
	call.observeOrCancel()
}
