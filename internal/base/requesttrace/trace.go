// Package requesttrace measures what a request waits for. Its functions do nothing for a context without a Trace.
package requesttrace

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"
)

// Stage is a kind of wait.
type Stage uint8

const (
	// Authentication includes the lookup of an access key that is not cached.
	Authentication Stage = iota
	// Queue is a wait for a permit or for memory of this process.
	Queue
	// RateLimit is a pause that the account's rate limit causes.
	RateLimit
	// Metadata is a call to the coordinators, with its retries.
	Metadata
	// ReadPieces is a download from the nodes.
	ReadPieces
	// WritePieces is an upload to the nodes.
	WritePieces
	// ReceiveBody is a wait for the bytes of the caller.
	ReceiveBody
	// SendBody is a wait for the caller to accept bytes.
	SendBody
	stageCount
)

var stageNames = [stageCount]string{
	"authentication", "queue", "rate_limit", "metadata", "read_pieces", "write_pieces", "receive_body", "send_body",
}

// minPeerDuration is the wait below which a peer cannot explain a slow request.
const minPeerDuration = 50 * time.Millisecond

type stageState struct {
	// duration is the time during which at least one span was open, so concurrent spans count once.
	duration time.Duration
	// openedAt is valid while openCount is positive.
	openedAt    time.Time
	openCount   int
	longestSpan time.Duration
	// peer describes the longest call of RecordPeer, and peerDuration is its length.
	peer         []slog.Attr
	peerDuration time.Duration
}

// Trace is the waits of one request. The zero value is ready, and it is safe for concurrent use.
type Trace struct {
	mutex  sync.Mutex
	stages [stageCount]stageState
}

type traceKey struct{}

// WithTrace returns a context whose waits are recorded in trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// FindTrace returns the trace of ctx, or nil.
func FindTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(traceKey{}).(*Trace)
	return trace
}

// Span is one wait. The caller ends it once.
type Span struct {
	trace     *Trace
	stage     Stage
	startedAt time.Time
}

// BeginSpan starts a wait of the request of ctx.
func BeginSpan(ctx context.Context, stage Stage) Span { return FindTrace(ctx).BeginSpan(stage) }

// BeginSpan starts a wait. trace may be nil.
func (trace *Trace) BeginSpan(stage Stage) Span {
	if trace == nil {
		return Span{}
	}
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	now := time.Now()
	state := &trace.stages[stage]
	if state.openCount == 0 {
		state.openedAt = now
	}
	state.openCount++
	return Span{trace: trace, stage: stage, startedAt: now}
}

// End finishes the wait.
func (span Span) End() {
	if span.trace == nil {
		return
	}
	span.trace.mutex.Lock()
	defer span.trace.mutex.Unlock()
	state := &span.trace.stages[span.stage]
	duration := time.Since(span.startedAt)
	state.longestSpan = max(state.longestSpan, duration)
	state.openCount--
	if state.openCount == 0 {
		state.duration += span.startedAt.Sub(state.openedAt) + duration
	}
}

// RecordPeer notes that the request of ctx has waited for peer, such as a node or a shard. Each stage keeps
// the longest wait.
func RecordPeer(ctx context.Context, stage Stage, duration time.Duration, peer ...slog.Attr) {
	if duration < minPeerDuration {
		return
	}
	trace := FindTrace(ctx)
	if trace == nil {
		return
	}
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	if state := &trace.stages[stage]; duration > state.peerDuration {
		state.peer = slices.Clone(peer)
		state.peerDuration = duration
	}
}

// IsInStage reports whether a span of stage is open.
func (trace *Trace) IsInStage(stage Stage) bool {
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	return trace.stages[stage].openCount > 0
}

// GetLongestSpan returns the duration of the longest span of stages that has ended.
func (trace *Trace) GetLongestSpan(stages ...Stage) (longest time.Duration) {
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	for _, stage := range stages {
		longest = max(longest, trace.stages[stage].longestSpan)
	}
	return longest
}

// AppendAttributes appends the slowest stage, its slowest peer, and the duration of each stage. Open spans
// count up to now.
func (trace *Trace) AppendAttributes(attributes []slog.Attr) []slog.Attr {
	trace.mutex.Lock()
	stages := trace.stages
	trace.mutex.Unlock()
	var durations []slog.Attr
	slowest := 0
	for index := range stages {
		state := &stages[index]
		if state.openCount > 0 {
			state.duration += time.Since(state.openedAt)
		}
		if state.duration >= time.Millisecond {
			durations = append(durations, slog.Int64(stageNames[index], state.duration.Milliseconds()))
		}
		if state.duration > stages[slowest].duration {
			slowest = index
		}
	}
	if len(durations) == 0 {
		return attributes
	}
	attributes = append(attributes, slog.String("slowest_stage", stageNames[slowest]))
	if state := &stages[slowest]; state.peer != nil {
		attributes = append(attributes, state.peer...)
		attributes = append(attributes, slog.Int64("peer_ms", state.peerDuration.Milliseconds()))
	}
	return append(attributes, slog.GroupAttrs("stage_ms", durations...))
}
