package client

import (
	"context"
	"log/slog"
	"time"

	"github.com/nimbara/nimbara/internal/base/requesttrace"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// slowWaitDuration is the duration of one call or one range from which a transfer is logged.
	slowWaitDuration = 5 * time.Second
	// slowUploadRate, in bytes of plaintext a second, extends that for an upload, whose pieces are sent whole.
	slowUploadRate = 50_000
)

// traceTransfer returns a function that logs the transfer if it has waited too long for the nodes or the coordinators.
// A caller that has its own trace, as the gateway does, reports that itself.
func (client *Client) traceTransfer(ctx context.Context, operation, bucket, key string,
) (_ context.Context, finishTrace func(uploadedSize int64)) {
	logger := client.shared.options.Logger
	if requesttrace.FindTrace(ctx) != nil || !logger.Enabled(ctx, slog.LevelWarn) {
		return ctx, func(int64) {}
	}
	trace := &requesttrace.Trace{}
	startedAt := time.Now()
	object := bucket + "/" + key // A copy, because the caller may reuse the strings' memory.
	return requesttrace.WithTrace(ctx, trace), func(uploadedSize int64) {
		segmentSize := min(uploadedSize, int64(client.shared.options.SegmentSize))
		longestWait := trace.GetLongestSpan(requesttrace.Metadata, requesttrace.ReadPieces, requesttrace.WritePieces)
		if longestWait < slowWaitDuration+time.Duration(segmentSize/slowUploadRate)*time.Second {
			return
		}
		logger.LogAttrs(ctx, slog.LevelWarn, "slow transfer", trace.AppendAttributes([]slog.Attr{
			slog.String("operation", operation), slog.String("object", object),
			slog.Int64("duration_ms", time.Since(startedAt).Milliseconds()),
		})...)
	}
}

func traceShard(ctx context.Context, shard ids.ShardID, startedAt time.Time) {
	requesttrace.RecordPeer(ctx, requesttrace.Metadata, time.Since(startedAt), slog.Int("shard", int(shard)))
}

func traceControlGroup(ctx context.Context, startedAt time.Time) {
	requesttrace.RecordPeer(ctx, requesttrace.Metadata, time.Since(startedAt), slog.String("group", "control"))
}
