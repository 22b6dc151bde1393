package client

import (
	"bytes"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// prefetch overlaps the read of a small segment's pieces with the coordinator's quorum
// round. An idle coordinator sends its unconfirmed answer as a preview. Nothing in it
// reaches the caller: the pieces are used only if the linearizable answer names the same
// segment, whose content never changes.
type prefetch struct {
	client  *Client
	options GetOptions
	// window is nil without a usable preview.
	window *window
}

// getObject returns the linearizable answer to request.
func (prefetch *prefetch) getObject(ctx context.Context, target location, request *metadatapb.GetObjectRequest) (*metadatapb.GetObjectResponse, error) {
	client := prefetch.client
	// A busy process gains no latency for the additional work.
	if request.AcceptsPreview = client.shared.engine.IsIdle(); !request.AcceptsPreview {
		return callShard(ctx, client, target.shard, metadatapb.MetadataClient.GetObject, request)
	}
	callContext, cancel := client.newCallContext(ctx)
	defer cancel()
	return router.Call(callContext, client.shared.router, target.shard.Group(), func(callContext context.Context, connection grpc.ClientConnInterface) (*metadatapb.GetObjectResponse, error) {
		// Only a stream exposes the header of a unary call before its response.
		stream, err := connection.NewStream(callContext, &grpc.StreamDesc{}, metadatapb.Metadata_GetObject_FullMethodName)
		if err == nil {
			err = stream.SendMsg(request)
		}
		if err != nil {
			return nil, err
		}
		header, _ := stream.Header() // RecvMsg returns the error.
		if previews := header[objectlimit.PreviewHeader]; len(previews) == 1 && prefetch.window == nil {
			prefetch.startWindow(ctx, target, []byte(previews[0]))
		}
		response := &metadatapb.GetObjectResponse{}
		return response, stream.RecvMsg(response)
	})
}

// startWindow ignores every failure, which the ordinary read then reports.
func (prefetch *prefetch) startWindow(ctx context.Context, target location, encodedPreview []byte) {
	preview := &metadatapb.GetObjectResponse{}
	if proto.Unmarshal(encodedPreview, preview) != nil {
		return
	}
	offset, length, err := prefetch.options.selectBytes(int64(preview.GetObject().GetSize()), convertPart(preview.GetPart()))
	if err != nil || length == 0 {
		return
	}
	remote, err := prefetch.client.newRemoteSegment(ctx, target.bucketID, preview, offset)
	if err != nil {
		return
	}
	first := remote.newWindow(offset, offset+length, firstWindowStripes)
	if first.reservation = prefetch.client.shared.downloadMemory.TryReserve(first.getPeakMemory()); first.reservation != nil {
		first.startLoad(ctx)
		prefetch.window = first
	}
}

// takeWindow returns the prefetched window if it begins the bytes [start, end) of the
// object in confirmed, and otherwise nil.
func (prefetch *prefetch) takeWindow(confirmed *metadatapb.GetObjectResponse, start, end int64) *window {
	first := prefetch.window
	if first == nil || first.start != start || first.end > end || first.segment.offset != int64(confirmed.GetSegmentOffset()) ||
		!bytes.Equal(first.segment.source.Load().ID[:], confirmed.GetSegment().GetSegmentId()) {
		prefetch.discardWindow()
		return nil
	}
	prefetch.window = nil
	return first
}

func (prefetch *prefetch) discardWindow() {
	if prefetch.window != nil {
		prefetch.window.release()
		prefetch.window = nil
	}
}
