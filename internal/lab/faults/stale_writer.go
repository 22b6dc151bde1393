package faults

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
	"github.com/nimbara/nimbara/proto/metadatapb"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// maxCommitDelay keeps a write between its pieces and its commit across exits,
	// outages and garbage collection.
	maxCommitDelay = 6 * time.Second
	// maxReplayDelay exceeds upload.commit_timeout, so some replays have expired.
	maxReplayDelay = 14 * time.Second
)

// staleStore is a client on a network that delays and duplicates its commits. The
// history has each write once, so a replay that takes effect is a violation.
type staleStore struct {
	store
	// ctx ends the delays.
	ctx        context.Context
	router     *router.Router
	pool       *piecerpc.Pool
	engine     *transfer.Engine
	headers    metadata.MD
	bucket     ids.BucketID
	shardCount int
	replays    sync.WaitGroup
	report     *report
}

func (r *run) resolveBucket(ctx context.Context) (ids.BucketID, error) {
	bucket, err := verify.CallInspection(
		ctx,
		r.Router,
		ids.ControlGroup,
		shardpb.InspectionClient.ResolveBucket,
		&shardpb.ResolveBucketRequest{Name: testbed.Bucket},
	)
	return ids.BucketID(bucket.GetBucketId()), err
}

func (r *run) newStaleStore(ctx context.Context) (*staleStore, error) {
	bucket, err := r.resolveBucket(ctx)
	if err != nil {
		return nil, err
	}
	pool := piecerpc.NewPool(piecerpc.PoolConfig{})
	credentials := r.GetCredentials()
	engine := transfer.NewEngine(transfer.NewScheduler(transfer.SchedulerConfig{Pool: pool}))
	return &staleStore{
		store:  goStore{r.Client},
		ctx:    ctx,
		router: r.Router,
		pool:   pool,
		engine: engine,
		report: r.report,
		headers: metadata.Pairs(
			controlapi.AccessKeyHeader, credentials.AccessKey, controlapi.SecretKeyHeader, credentials.SecretKey,
		),
		bucket:     bucket,
		shardCount: r.options.ShardCount,
	}, nil
}

// close requires that ctx has ended and that no write is in progress.
func (s *staleStore) close() {
	s.replays.Wait()
	s.pool.Close()
}

type metadataMethod[Request, Response any] func(metadatapb.MetadataClient, context.Context, Request, ...grpc.CallOption) (Response, error)

func callShard[Request, Response any](
	ctx context.Context, s *staleStore, key string, method metadataMethod[Request, Response], request Request,
) (Response, error) {
	return router.CallMethod(
		metadata.NewOutgoingContext(ctx, s.headers),
		s.router,
		ids.LocateShard(s.bucket, key, s.shardCount).Group(),
		metadatapb.NewMetadataClient,
		method,
		request,
	)
}

// commitTwice sends request after a delay, and again in the background after it has returned.
func commitTwice[Request, Response any](
	ctx context.Context, s *staleStore, key string, method metadataMethod[Request, Response], request Request,
) error {
	_ = poll.SleepFor(s.ctx, rand.N(maxCommitDelay)) // At the end of the run the commit is sent at once.
	_, err := callShard(ctx, s, key, method, request)
	s.replays.Go(func() {
		if poll.SleepFor(s.ctx, rand.N(maxReplayDelay)) == nil {
			ctx, cancel := context.WithTimeout(s.ctx, operationTimeout)
			defer cancel()
			_, err := callShard(ctx, s, key, method, request)
			s.report.countOperation("replay", err)
		}
	})
	return err
}

func (s *staleStore) putObject(ctx context.Context, key string, content []byte) error {
	bucketID := uint64(s.bucket)
	begin, err := callShard(
		ctx,
		s,
		key,
		metadatapb.MetadataClient.BeginSegment,
		&metadatapb.BeginSegmentRequest{BucketId: bucketID, Key: key, MaxSize: uint32(len(content))},
	)
	if err != nil {
		return err
	}
	pieces, err := s.engine.NewStore(transfer.StoreRequest{
		Begin: begin, Plaintext: content,
		Resolve: func(ctx context.Context, aliases []uint32) ([]*metadatapb.NodeAddress, error) {
			response, err := callShard(
				ctx, s, key, metadatapb.MetadataClient.ResolveNodes, &metadatapb.ResolveNodesRequest{Aliases: aliases},
			)
			return response.GetNodes(), err
		},
		SelectNodes: func(ctx context.Context, request *metadatapb.SelectMoreNodesRequest) (*metadatapb.Orders, error) {
			request.BucketId = bucketID
			request.Key = key
			response, err := callShard(ctx, s, key, metadatapb.MetadataClient.SelectMoreNodes, request)
			return response.GetOrders(), err
		},
	})
	if err != nil {
		return err
	}
	defer pieces.Close()
	uploaded, err := pieces.Send(ctx)
	if err != nil {
		return err
	}
	return commitTwice(ctx, s, key, metadatapb.MetadataClient.CommitObject,
		&metadatapb.CommitObjectRequest{BucketId: bucketID, Key: key, Content: &metadatapb.Content{Segment: uploaded}})
}

func (s *staleStore) deleteObject(ctx context.Context, key string) error {
	begin, err := callShard(
		ctx,
		s,
		key,
		metadatapb.MetadataClient.BeginMutation,
		&metadatapb.BeginMutationRequest{BucketId: uint64(s.bucket), Keys: []string{key}},
	)
	if err != nil {
		return err
	}
	return commitTwice(
		ctx,
		s,
		key,
		metadatapb.MetadataClient.DeleteObjects,
		&metadatapb.DeleteObjectsRequest{
			BucketId: uint64(s.bucket),
			Ticket:   begin.GetTicket(),
			Objects:  []*metadatapb.ObjectToDelete{{Key: key}},
		},
	)
}
