package client

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/controlpb"
	pb "github.com/nimbara/nimbara/proto/metadatapb"
)

const testBucket = "bucket"

type fakeObject struct {
	object *pb.Object
	// segments is keyed by offset.
	segments map[uint64]*pb.UploadedSegment
}

// fakeCluster is a coordinator of one bucket and one shard, for tests that need
// control over individual nodes. A ticket is the segment ID, and the alias of
// nodes[i] is i+1. Piece i is first assigned to nodes[i].
type fakeCluster struct {
	pb.UnimplementedMetadataServer
	pb.UnimplementedUploadRingServer
	controlpb.UnimplementedBucketsServer
	clusterpb.UnimplementedTopologyServer
	options   Options
	nodes     []*piecetest.Node
	serverTLS *tls.Config
	network   testNetwork

	// mutex is held during every call.
	mutex           sync.Mutex
	bucketID        uint64
	segments        map[string]*pb.UploadedSegment
	streams         map[string]map[uint64]*pb.UploadedSegment
	objects         map[string]fakeObject
	reportedAliases map[uint32]bool
	bucketChanges   fakeBucketChanges
	// pendingLockCount further replies of ResolveBucket lack objectLock, and say that it is pending.
	pendingLockCount int
	objectLock       *pb.ObjectLock
	// retainedVersions, unless it is nil, has the overwritten objects by version.
	retainedVersions map[string]fakeObject
	// otherMembers and otherGroups are appended to the topology.
	otherMembers []*clusterpb.Member
	otherGroups  []*clusterpb.Leadership
	// outdatedIDError is the answer to a request with an ID other than bucketID.
	outdatedIDError error
	// afterDelete, if set, runs after the next deletion and replaces its reply.
	afterDelete func() error
	// maxDeletionCount, unless 0, is the number of objects after which a deletion defers the others.
	maxDeletionCount int
	// onListRing runs at the start of ListRingNodes.
	onListRing func()
	// admitRequest, if set, runs before each call, and its error is the reply.
	admitRequest func(request any) error
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func startFakeCluster(t testing.TB, nodeCount int) *fakeCluster {
	return startFakeClusterOnNetwork(t, nodeCount, loopbackNetwork{})
}

func startFakeClusterOnNetwork(t testing.TB, nodeCount int, network testNetwork) *fakeCluster {
	authority := requireValue(pki.NewAuthority(time.Now()))
	certificate := requireValue(
		requireValue(pki.IssueCertificate(authority, pki.RoleCoordinator, "coordinator", time.Now())).Parse(),
	)
	listener := network.newListener()
	cluster := &fakeCluster{
		options: Options{
			Coordinators: []string{listener.Addr().String()},
			AuthorityPEM: authority.CertificatePEM,
			NodeTimeout:  time.Minute,
		},
		serverTLS:       pki.NewCoordinatorServerTLS(certificate),
		network:         network,
		bucketID:        1,
		segments:        map[string]*pb.UploadedSegment{},
		streams:         map[string]map[uint64]*pb.UploadedSegment{},
		objects:         map[string]fakeObject{},
		reportedAliases: map[uint32]bool{},
		outdatedIDError: objecterror.ErrBucketSealed,
	}
	for range nodeCount {
		cluster.nodes = append(cluster.nodes, piecetest.StartNode(t, piecetest.Config{Listener: network.newListener()}))
	}
	server := grpc.NewServer(
		grpc.Creds(credentials.NewTLS(cluster.serverTLS)),
		grpc.UnaryInterceptor(cluster.interceptCall),
	)
	pb.RegisterMetadataServer(server, cluster)
	pb.RegisterUploadRingServer(server, cluster)
	controlpb.RegisterBucketsServer(server, cluster)
	clusterpb.RegisterTopologyServer(server, cluster)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return cluster
}

func (cluster *fakeCluster) newClient(t testing.TB) *Client {
	client := requireValue(cluster.network.newClient(cluster.options))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (cluster *fakeCluster) setBehavior(first, count int, next piecetest.Behavior) {
	for _, node := range cluster.nodes[first : first+count] {
		node.SetBehavior(next)
	}
}

func (cluster *fakeCluster) runLocked(operation func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	operation()
}

func (cluster *fakeCluster) interceptCall(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	scoped, isScoped := request.(interface{ GetBucketId() uint64 })
	if isScoped && scoped.GetBucketId() != cluster.bucketID {
		return nil, rpcerror.ToStatus(cluster.outdatedIDError)
	}
	if cluster.admitRequest != nil {
		if err := cluster.admitRequest(request); err != nil {
			return nil, rpcerror.ToStatus(err)
		}
	}
	response, err := handler(ctx, request)
	if err != nil {
		return nil, rpcerror.ToStatus(err)
	}
	return proto.Clone(response.(proto.Message)), nil
}

func (cluster *fakeCluster) GetTopology(
	context.Context, *clusterpb.GetTopologyRequest,
) (*clusterpb.GetTopologyResponse, error) {
	leadership := &clusterpb.Leadership{Leader: "coordinator", Term: 1}
	return &clusterpb.GetTopologyResponse{
		Name: "coordinator", Current: true,
		Groups: append([]*clusterpb.Leadership{leadership, leadership}, cluster.otherGroups...),
		Members: append(
			[]*clusterpb.Member{{Name: "coordinator", Address: cluster.options.Coordinators[0]}}, cluster.otherMembers...,
		),
	}, nil
}

func (cluster *fakeCluster) ResolveBucket(
	_ context.Context, request *controlpb.ResolveBucketRequest,
) (*controlpb.BucketInfo, error) {
	if request.Name != testBucket || cluster.bucketID == 0 {
		return nil, ErrBucketNotFound
	}
	if cluster.pendingLockCount > 0 {
		cluster.pendingLockCount--
		return &controlpb.BucketInfo{Id: cluster.bucketID, IsObjectLockPending: true}, nil
	}
	return &controlpb.BucketInfo{Id: cluster.bucketID, ObjectLock: cluster.objectLock}, nil
}

func (cluster *fakeCluster) ResolveNodes(
	_ context.Context, request *pb.ResolveNodesRequest,
) (*pb.ResolveNodesResponse, error) {
	return &pb.ResolveNodesResponse{Nodes: convertAll(request.Aliases, func(alias uint32) *pb.NodeAddress {
		endpoint := cluster.nodes[alias-1].Node
		return &pb.NodeAddress{Alias: alias, NodeId: endpoint.ID[:], Address: endpoint.Address}
	})}, nil
}

func newOrders(numbers []byte, aliases []uint32) *pb.Orders {
	zeros := make([]uint32, len(numbers))
	return &pb.Orders{
		PieceNumbers:    numbers,
		Aliases:         aliases,
		AddressVersions: zeros,
		KeyVersions:     zeros,
		Macs:            make([]byte, len(numbers)*order.MACSize),
		SizeLimit:       4 << 20,
	}
}

func (cluster *fakeCluster) assignNodes(numbers []byte, excludedAliases []uint32) *pb.Orders {
	var aliases []uint32
	for alias := uint32(1); int(alias) <= len(cluster.nodes) && len(aliases) < len(numbers); alias++ {
		if !slices.Contains(excludedAliases, alias) {
			aliases = append(aliases, alias)
		}
	}
	return newOrders(numbers[:len(aliases)], aliases)
}

func (cluster *fakeCluster) BeginSegment(context.Context, *pb.BeginSegmentRequest) (*pb.BeginSegmentResponse, error) {
	id, numbers := ids.NewSegmentID(0, 0), make([]byte, ids.TotalPieces)
	for index := range numbers {
		numbers[index] = byte(index)
	}
	return &pb.BeginSegmentResponse{
		Ticket:       id[:],
		SegmentId:    id[:],
		SegmentKey:   slices.Concat(id[:], id[:]),
		Orders:       cluster.assignNodes(numbers, nil),
		TimeoutNanos: int64(time.Minute),
	}, nil
}

func (cluster *fakeCluster) SelectMoreNodes(
	_ context.Context, request *pb.SelectMoreNodesRequest,
) (*pb.SelectMoreNodesResponse, error) {
	return &pb.SelectMoreNodesResponse{
		Orders: cluster.assignNodes(
			request.PieceNumbers, slices.Concat(request.HolderAliases, request.ExcludedAliases),
		),
	}, nil
}

func (*fakeCluster) BeginMutation(context.Context, *pb.BeginMutationRequest) (*pb.BeginMutationResponse, error) {
	return &pb.BeginMutationResponse{Ticket: newIdentifier()}, nil
}

func (cluster *fakeCluster) CommitSegment(
	_ context.Context, request *pb.CommitSegmentRequest,
) (*pb.CommitSegmentResponse, error) {
	if cluster.streams[string(request.StreamId)] == nil {
		cluster.streams[string(request.StreamId)] = map[uint64]*pb.UploadedSegment{}
	}
	cluster.streams[string(request.StreamId)][request.Offset] = request.Segment
	cluster.segments[string(request.Segment.Ticket)] = request.Segment
	return &pb.CommitSegmentResponse{PieceCount: uint32(len(request.Segment.Receipts.Aliases))}, nil
}

func (*fakeCluster) AbortStream(context.Context, *pb.AbortStreamRequest) (*pb.AbortStreamResponse, error) {
	return &pb.AbortStreamResponse{}, nil
}

func (cluster *fakeCluster) CommitObject(
	_ context.Context, request *pb.CommitObjectRequest,
) (*pb.CommitObjectResponse, error) {
	content := request.Content
	stored := fakeObject{
		object:   &pb.Object{Key: request.Key, Version: newIdentifier(), Size: content.Size, Etag: request.Etag},
		segments: maps.Clone(cluster.streams[string(content.StreamId)]),
	}
	if only := content.Segment; only != nil {
		stored.object.Size, stored.segments, cluster.segments[string(only.Ticket)] = uint64(
			only.Size,
		), map[uint64]*pb.UploadedSegment{
			0: only,
		}, only
	}
	if replaced, exists := cluster.objects[request.Key]; exists && cluster.retainedVersions != nil {
		cluster.retainedVersions[string(replaced.object.Version)] = replaced
	}
	cluster.objects[request.Key] = stored
	return &pb.CommitObjectResponse{
		Object:     stored.object,
		PieceCount: uint32(len(content.GetSegment().GetReceipts().GetAliases())),
	}, nil
}

func (cluster *fakeCluster) AddReceipts(
	_ context.Context, request *pb.AddReceiptsRequest,
) (*pb.AddReceiptsResponse, error) {
	receipts, late := cluster.segments[string(request.Segment.Ticket)].Receipts, request.Segment.Receipts
	receipts.PieceNumbers = append(receipts.PieceNumbers, late.PieceNumbers...)
	receipts.Aliases = append(receipts.Aliases, late.Aliases...)
	return &pb.AddReceiptsResponse{}, nil
}

func describeSegment(stored *pb.UploadedSegment) *pb.Segment {
	layout := requireValue(segment.NewLayout(int(stored.Size)))
	return &pb.Segment{
		SegmentId:      stored.Ticket,
		SegmentKey:     slices.Concat(stored.Ticket, stored.Ticket),
		Root:           stored.Root,
		Size:           stored.Size,
		ShareSize:      uint32(layout.ShareSize),
		PieceSize:      uint32(layout.PieceLength),
		Orders:         newOrders(stored.Receipts.PieceNumbers, stored.Receipts.Aliases),
		HolderStatuses: make([]byte, len(stored.Receipts.Aliases)),
	}
}

func (cluster *fakeCluster) GetObject(
	ctx context.Context, request *pb.GetObjectRequest,
) (*pb.GetObjectResponse, error) {
	stored, exists := cluster.objects[request.Key]
	retained, isRetained := cluster.retainedVersions[string(request.Version)]
	switch {
	case isRetained:
		stored = retained
	case request.Version != nil && !slices.Equal(request.Version, stored.object.GetVersion()):
		return nil, ErrObjectChanged
	case !exists:
		return nil, ErrObjectNotFound
	}
	response, position := &pb.GetObjectResponse{Object: stored.object}, uint64(request.Offset)
	if request.Offset < 0 {
		position = uint64(max(0, int64(stored.object.Size)+request.Offset))
	}
	for offset, candidate := range stored.segments {
		if offset <= position && position < offset+uint64(candidate.Size) {
			response.Segment, response.SegmentOffset = describeSegment(candidate), offset
			response.Segment.IsRetained = isRetained
		}
	}
	return response, nil
}

func (cluster *fakeCluster) GetSegment(
	_ context.Context, request *pb.GetSegmentRequest,
) (*pb.GetSegmentResponse, error) {
	return &pb.GetSegmentResponse{Segment: describeSegment(cluster.segments[string(request.SegmentId)])}, nil
}

func (cluster *fakeCluster) ReportPieces(
	_ context.Context, request *pb.ReportPiecesRequest,
) (*pb.ReportPiecesResponse, error) {
	for _, alias := range request.Aliases {
		cluster.reportedAliases[alias] = true
	}
	return &pb.ReportPiecesResponse{}, nil
}
