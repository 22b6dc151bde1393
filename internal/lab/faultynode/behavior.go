// Package faultynode damages stopped storage nodes and runs misbehaving ones.
package faultynode

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// Behavior is a way in which a node misbehaves. All behaviors send heartbeats.
type Behavior string

const (
	// BehaviorCorrupt stores pieces correctly, and changes every byte that it serves.
	BehaviorCorrupt Behavior = "corrupt"
	// BehaviorStall answers no get and no put.
	BehaviorStall Behavior = "stall"
	// BehaviorStallMissing answers no get of a piece that it lacks.
	BehaviorStallMissing Behavior = "stall-missing"
	// BehaviorError answers every get and put with an internal error.
	BehaviorError Behavior = "error"
	// BehaviorSlow answers correctly after a delay for each get item and each put.
	BehaviorSlow Behavior = "slow"
)

var behaviors = []Behavior{BehaviorCorrupt, BehaviorStall, BehaviorStallMissing, BehaviorError, BehaviorSlow}

// NewHandlerWrapper returns the value of storagenode.Options.WrapHandler for
// behavior. delay applies to BehaviorSlow.
func NewHandlerWrapper(behavior Behavior, delay time.Duration) (func(piecerpc.Handler) piecerpc.Handler, error) {
	if slices.Contains(SelectiveBehaviors, behavior) {
		return func(honest piecerpc.Handler) piecerpc.Handler { return newSelectiveHandler(honest, behavior) }, nil
	}
	if !slices.Contains(behaviors, behavior) {
		known := slices.Concat(behaviors, SelectiveBehaviors)
		return nil, fmt.Errorf("behavior is %q, expected one of %v", behavior, known)
	}
	return func(honest piecerpc.Handler) piecerpc.Handler {
		return &faultyHandler{honest: honest, behavior: behavior, delay: delay}
	}, nil
}

type faultyHandler struct {
	honest   piecerpc.Handler
	behavior Behavior
	delay    time.Duration
}

// admitRequest applies the behaviors that do not depend on the request. It reports
// whether the honest handler runs.
func (h *faultyHandler) admitRequest(ctx context.Context) bool {
	switch h.behavior {
	case BehaviorError:
		return false
	case BehaviorStall:
		<-ctx.Done()
	case BehaviorSlow:
		_ = poll.SleepFor(ctx, h.delay)
	default:
	}
	return ctx.Err() == nil
}

func (h *faultyHandler) Get(
	ctx context.Context, priority piecerpc.Priority, item *piecerpc.GetItem, output piecerpc.Output,
) piecerpc.Status {
	if !h.admitRequest(ctx) {
		return piecerpc.StatusInternal
	}
	recorded := &recordingOutput{output: output}
	status := h.honest.Get(ctx, priority, item, recorded)
	if status == piecerpc.StatusOK && h.behavior == BehaviorCorrupt {
		for index := range recorded.data {
			recorded.data[index] ^= 0xff
		}
	}
	if status == piecerpc.StatusNotFound && h.behavior == BehaviorStallMissing {
		<-ctx.Done()
		return piecerpc.StatusInternal
	}
	return status
}

func (h *faultyHandler) Put(
	ctx context.Context, priority piecerpc.Priority, items []piecerpc.PutItem, results []piecerpc.PutResult,
) {
	if h.admitRequest(ctx) {
		h.honest.Put(ctx, priority, items, results)
		return
	}
	for index := range results {
		results[index].Status = piecerpc.StatusInternal
	}
}

// recordingOutput keeps the data slice of the last allocation.
type recordingOutput struct {
	output piecerpc.Output
	data   []byte
}

func (recorder *recordingOutput) Allocate(dataSize, proofSize int) (data, proof []byte, status piecerpc.Status) {
	recorder.data, proof, status = recorder.output.Allocate(dataSize, proofSize)
	return recorder.data, proof, status
}
