package client

import (
	"context"
	"fmt"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/coding/merkle"
	"github.com/nimbara/nimbara/internal/rpc/admission"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// maxSegmentRestarts covers a drain in two steps during one transfer.
const maxSegmentRestarts = 2

// rejectedSegment is stored on nodes of which too many became ineligible during its transfer, as in a drain. They
// still serve reads, which is the only way back to the plaintext: memory is freed with each receipt.
type rejectedSegment struct {
	target   location
	uploaded *metadatapb.UploadedSegment
}

// stageRejectedSegment returns the plaintext of rejected, which is at offset in its content. It succeeds only if no
// commit of rejected can take effect.
func (client *Client) stageRejectedSegment(
	ctx context.Context, rejected *rejectedSegment, offset int64,
) (*stagedSegment, error) {
	target := rejected.target
	response, err := callShard(admission.WithAdmittedOperation(ctx), client, target.shard,
		metadatapb.MetadataClient.GetRejectedSegment,
		&metadatapb.GetRejectedSegmentRequest{BucketId: target.bucketID, Key: target.key, Segment: rejected.uploaded})
	if err != nil {
		return nil, err
	}
	source, err := client.shared.engine.NewSource(ctx, client.resolveNodes, response.GetSegment())
	if err != nil {
		return nil, err
	}
	source.MarkAsRetry() // No slot obliges the nodes to serve these reads, so they are not scored.
	ranges := transfer.SplitStripes(source.Layout.GetFullRange())
	largestWindow := window{segment: &remoteSegment{layout: source.Layout}, stripes: ranges[0]}
	reservation, err := client.shared.downloadMemory.Reserve(ctx, largestWindow.getPeakMemory())
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	staged, err := client.shared.newStagedSegment(ctx, nil, offset, source.Layout.PlaintextSize)
	if err != nil {
		return nil, err
	}
	for _, stripes := range ranges {
		if err := staged.appendStripes(ctx, source, stripes); err != nil {
			staged.release()
			return nil, fmt.Errorf("read stripes %v of segment %s: %w", stripes, source.ID, err)
		}
	}
	return staged, nil
}

func (staged *stagedSegment) appendStripes(ctx context.Context, source *transfer.Source, stripes merkle.StripeRange) error {
	_, length := source.Layout.GetPlaintextRange(stripes)
	buffer := bufferpool.Get(length)
	defer buffer.Release()
	fetch := source.StartFetch(stripes, source.Layout.GetStripeCount(), 0)
	plaintext, _, err := fetch.Decode(ctx, func() []byte { return buffer.Bytes[:0] })
	if err != nil {
		return err
	}
	return staged.appendData(ctx, plaintext)
}
