package faults

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/faults/history"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// directReadTimeout keeps a paused coordinator from stopping its reader for long.
const directReadTimeout = time.Second

// directStore reads from one coordinator whatever its state. The router would avoid a
// deposed leader or a recovering replica, and so hide an answer from old state.
type directStore struct {
	*staleStore
	coordinator string
}

func (s directStore) headObject(ctx context.Context, key string) (int, error) {
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, s.headers), directReadTimeout)
	defer cancel()
	connection, err := s.router.GetConnection(ctx, s.coordinator)
	if err != nil {
		return history.Absent, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	response, err := metadatapb.NewMetadataClient(connection).HeadObject(
		ctx, &metadatapb.HeadObjectRequest{BucketId: uint64(s.bucket), Key: key},
	)
	if code := status.Code(err); code == codes.DeadlineExceeded || code == codes.Canceled {
		return history.Absent, fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	return int(response.GetObject().GetSize()), ignoreNotFound(rpcerror.FromStatus(err))
}
