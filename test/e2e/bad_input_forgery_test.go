package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/auth/jointoken"
	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/objecterror"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

func loadJoinSecret(t *testing.T, node devcluster.Process) []byte {
	nodeConfig, err := storagenode.LoadConfig(node.DataDirectory)
	testcheck.RequireNoError(t, err)
	token, err := jointoken.Parse(nodeConfig.JoinToken)
	testcheck.RequireNoError(t, err)
	return token.Secret
}

// grant is an order and the node for which it is valid.
type grant struct {
	alias uint32
	node  piecerpc.Node
	order order.Order
}

func (cluster *smallCluster) listGrants(t *testing.T, segmentID []byte, orders *metadatapb.Orders) (grants []grant) {
	resolved, err := cluster.metadata.ResolveNodes(
		cluster.newOwnerContext(t), &metadatapb.ResolveNodesRequest{Aliases: orders.GetAliases()},
	)
	testcheck.RequireNoError(t, err)
	action := order.ActionPut
	if orders.GetCommitDeadline() == 0 {
		action = order.ActionGet
	}
	for index, node := range resolved.GetNodes() {
		grants = append(
			grants,
			grant{
				alias: node.GetAlias(),
				node:  piecerpc.Node{ID: ids.NodeID(node.GetNodeId()), Address: node.GetAddress()},
				order: order.Order{
					Action: action,
					Piece: ids.PieceID{
						Segment: ids.SegmentID(segmentID),
						Number:  ids.PieceNumber(orders.GetPieceNumbers()[index]),
					},
					SizeLimit:      orders.GetSizeLimit(),
					Expiry:         clustertime.Time(orders.GetExpiry()),
					CommitDeadline: clustertime.Time(orders.GetCommitDeadline()),
					KeyVersion:     uint16(orders.GetKeyVersions()[index]),
					MAC:            order.MAC(orders.GetMacs()[index*order.MACSize:]),
				},
			},
		)
	}
	return grants
}

// manualUpload performs the steps of an upload of one segment one by one.
type manualUpload struct {
	cluster *smallCluster
	key     string
	size    int
	begin   *metadatapb.BeginSegmentResponse
	encoded *segment.Encoded
	grants  []grant
}

func (cluster *smallCluster) beginUpload(t *testing.T, key string, size int) *manualUpload {
	begin, err := cluster.metadata.BeginSegment(
		cluster.newOwnerContext(t),
		&metadatapb.BeginSegmentRequest{BucketId: cluster.bucketID, Key: key, MaxSize: uint32(size)},
	)
	testcheck.RequireNoError(t, err)
	encoded, err := segment.Encode(
		segment.Key(begin.GetSegmentKey()), ids.SegmentID(begin.GetSegmentId()), generateSeededBytes(0, size),
	)
	testcheck.RequireNoError(t, err)
	return &manualUpload{
		cluster: cluster,
		key:     key,
		size:    size,
		begin:   begin,
		encoded: encoded,
		grants:  cluster.listGrants(t, begin.GetSegmentId(), begin.GetOrders()),
	}
}

func (upload *manualUpload) newPutItem(target grant) piecerpc.PutItem {
	piece := upload.encoded.Pieces[target.order.Piece.Number]
	return piecerpc.PutItem{
		Order:     target.order,
		Root:      upload.encoded.Root,
		ShareSize: segment.ShareSize,
		Path:      piece.Path,
		Data:      slices.Clone(piece.Data),
	}
}

func (cluster *smallCluster) putPiece(t *testing.T, node piecerpc.Node, item piecerpc.PutItem) piecerpc.PutResult {
	t.Helper()
	call := &piecerpc.Call{Node: node, Puts: []piecerpc.PutItem{item}}
	testcheck.RequireNoError(t, cluster.pool.Do(t.Context(), call))
	return call.PutResults[0]
}

// storePieces returns the commit with the receipt of every node. The puts are concurrent, as a client's are, because
// all orders have the same deadline.
func (upload *manualUpload) storePieces(t *testing.T) *metadatapb.CommitObjectRequest {
	calls := make([]*piecerpc.Call, len(upload.grants))
	var puts errgroup.Group
	for index, target := range upload.grants {
		calls[index] = &piecerpc.Call{Node: target.node, Puts: []piecerpc.PutItem{upload.newPutItem(target)}}
		puts.Go(func() error { return upload.cluster.pool.Do(t.Context(), calls[index]) })
	}
	testcheck.RequireNoError(t, puts.Wait())
	receipts := &metadatapb.Receipts{}
	for index, target := range upload.grants {
		result := calls[index].PutResults[0]
		if result.Status != piecerpc.StatusOK {
			t.Fatalf("put of piece %s has status %s, expected %s", target.order.Piece, result.Status, piecerpc.StatusOK)
		}
		receipts.PieceNumbers = append(receipts.PieceNumbers, byte(target.order.Piece.Number))
		receipts.Aliases = append(receipts.Aliases, target.alias)
		receipts.KeyVersions = append(receipts.KeyVersions, uint32(result.Receipt.KeyVersion))
		receipts.Macs = append(receipts.Macs, result.Receipt.MAC[:]...)
	}
	return &metadatapb.CommitObjectRequest{
		BucketId: upload.cluster.bucketID,
		Key:      upload.key,
		Content: &metadatapb.Content{Segment: &metadatapb.UploadedSegment{
			Ticket:   upload.begin.GetTicket(),
			Size:     uint32(upload.size),
			Root:     upload.encoded.Root[:],
			Receipts: receipts,
		}},
	}
}

func testForgedOrdersAreRefused(t *testing.T, cluster *smallCluster) {
	upload := cluster.beginUpload(t, "orders", 1000)
	target := upload.grants[0]
	for name, test := range map[string]struct {
		modify   func(*piecerpc.PutItem)
		expected piecerpc.Status
	}{
		"unmodified": {func(*piecerpc.PutItem) {}, piecerpc.StatusOK},
		"MAC":        {func(item *piecerpc.PutItem) { item.Order.MAC[0]++ }, piecerpc.StatusInvalidOrder},
		"segment": {func(item *piecerpc.PutItem) {
			item.Order.Piece.Segment[15]++
		}, piecerpc.StatusInvalidOrder},
		"size limit": {func(item *piecerpc.PutItem) { item.Order.SizeLimit++ }, piecerpc.StatusInvalidOrder},
		"expiry":     {func(item *piecerpc.PutItem) { item.Order.Expiry++ }, piecerpc.StatusInvalidOrder},
		"commit deadline": {func(item *piecerpc.PutItem) {
			item.Order.CommitDeadline++
		}, piecerpc.StatusInvalidOrder},
		"order of another node": {func(item *piecerpc.PutItem) {
			*item = upload.newPutItem(upload.grants[1])
		}, piecerpc.StatusInvalidOrder},
		"data above the limit": {func(item *piecerpc.PutItem) {
			item.Data = append(item.Data, item.Data...)
		}, piecerpc.StatusTooLarge},
		"data":       {func(item *piecerpc.PutItem) { item.Data[0]++ }, piecerpc.StatusInvalidPiece},
		"share size": {func(item *piecerpc.PutItem) { item.ShareSize = 0 }, piecerpc.StatusInvalidPiece},
	} {
		item := upload.newPutItem(target)
		test.modify(&item)
		if actual := cluster.putPiece(t, target.node, item).Status; actual != test.expected {
			t.Errorf("%s: status is %s, expected %s", name, actual, test.expected)
		}
	}

	var err error
	upload.encoded, err = segment.Encode(segment.Key{}, target.order.Piece.Segment, make([]byte, upload.size))
	testcheck.RequireNoError(t, err)
	if actual := cluster.putPiece(t, target.node, upload.newPutItem(target)).Status; actual != piecerpc.StatusConflict {
		t.Errorf("an order replayed with other content has status %s, expected %s", actual, piecerpc.StatusConflict)
	}
	relabeled := target.order
	relabeled.Action = order.ActionGet
	call := &piecerpc.Call{Node: target.node, Gets: []piecerpc.GetItem{{Order: target.order}, {Order: relabeled}}}
	testcheck.RequireNoError(t, cluster.pool.Do(t.Context(), call))
	defer call.Release()
	for _, result := range call.GetResults {
		if result.Status != piecerpc.StatusInvalidOrder {
			t.Errorf("a get with a put order has status %s, expected %s", result.Status, piecerpc.StatusInvalidOrder)
		}
	}
}

func testForgedAndReplayedWritesAreRefused(t *testing.T, cluster *smallCluster) {
	const key, size = "replayed", 1000
	ctx := cluster.newOwnerContext(t)
	commit, later := cluster.beginUpload(t, key, size).storePieces(t), cluster.beginUpload(t, key, size)
	for name, test := range map[string]struct {
		modify   func(*metadatapb.CommitObjectRequest, *metadatapb.UploadedSegment)
		expected error
	}{
		"ticket for another key": {func(request *metadatapb.CommitObjectRequest, _ *metadatapb.UploadedSegment) {
			request.Key = "other"
		}, objecterror.ErrInvalidTicket},
		"modified ticket": {func(_ *metadatapb.CommitObjectRequest, uploaded *metadatapb.UploadedSegment) {
			uploaded.Ticket[20]++
		}, objecterror.ErrInvalidTicket},
		"forged receipts": {func(_ *metadatapb.CommitObjectRequest, uploaded *metadatapb.UploadedSegment) {
			clear(uploaded.Receipts.Macs)
		}, objecterror.ErrTooFewPieces},
		"receipts for another root": {func(_ *metadatapb.CommitObjectRequest, uploaded *metadatapb.UploadedSegment) {
			uploaded.Root[0]++
		}, objecterror.ErrTooFewPieces},
		"receipts of other nodes": {func(_ *metadatapb.CommitObjectRequest, uploaded *metadatapb.UploadedSegment) {
			slices.Reverse(uploaded.Receipts.Aliases)
		}, objecterror.ErrTooFewPieces},
		"receipts replayed with a new ticket": {func(_ *metadatapb.CommitObjectRequest, uploaded *metadatapb.UploadedSegment) {
			uploaded.Ticket = later.begin.GetTicket()
		}, objecterror.ErrTooFewPieces},
	} {
		forged := proto.CloneOf(commit)
		test.modify(forged, forged.GetContent().GetSegment())
		if _, err := cluster.metadata.CommitObject(ctx, forged); !errors.Is(err, test.expected) {
			t.Errorf("%s: the commit returned %v, expected %v", name, err, test.expected)
		}
	}

	// A replay returns the first result and has no effect.
	_, err := cluster.metadata.CommitObject(ctx, commit)
	testcheck.RequireNoError(t, err)
	requireObjectBytes(t, cluster.Cluster, key, generateSeededBytes(0, size))
	mutation, err := cluster.metadata.BeginMutation(
		ctx, &metadatapb.BeginMutationRequest{BucketId: cluster.bucketID, Keys: []string{key}},
	)
	testcheck.RequireNoError(t, err)
	deletion := &metadatapb.DeleteObjectsRequest{
		BucketId: cluster.bucketID,
		Ticket:   mutation.GetTicket(),
		Objects:  []*metadatapb.ObjectToDelete{{Key: key}},
	}
	_, deleteError := cluster.metadata.DeleteObjects(ctx, deletion)
	_, replayError := cluster.metadata.CommitObject(ctx, commit)
	testcheck.RequireNoError(t, errors.Join(deleteError, replayError))
	_, err = cluster.Client.Get(t.Context(), auditBucket, key, client.GetOptions{})
	requireErrorIs(t, err, objecterror.ErrObjectNotFound)
	_, commitError := cluster.metadata.CommitObject(ctx, later.storePieces(t))
	_, replayError = cluster.metadata.DeleteObjects(ctx, deletion)
	testcheck.RequireNoError(t, errors.Join(commitError, replayError))
	requireObjectBytes(t, cluster.Cluster, key, generateSeededBytes(0, size))
}

func testExpiredWriteIsRefused(t *testing.T, cluster *smallCluster) {
	applyAssignments(t, cluster.Cluster, "upload.commit_timeout=15s")
	upload := cluster.beginUpload(t, "expired", 1000)
	commit := upload.storePieces(t)
	applyAssignments(t, cluster.Cluster, "upload.commit_timeout=1m")
	devtest.WaitUntil(t, func(context.Context) error {
		actual := cluster.putPiece(t, upload.grants[0].node, upload.newPutItem(upload.grants[0])).Status
		if actual != piecerpc.StatusExpiredOrder {
			return fmt.Errorf("status of the put is %s, expected %s", actual, piecerpc.StatusExpiredOrder)
		}
		_, err := cluster.metadata.SelectMoreNodes(
			cluster.newOwnerContext(t),
			&metadatapb.SelectMoreNodesRequest{
				BucketId: cluster.bucketID,
				Key:      upload.key,
				Ticket:   upload.begin.GetTicket(),
			},
		)
		if !errors.Is(err, objecterror.ErrTicketExpired) {
			return errors.Join(errors.New("expected the ticket to expire"), err)
		}
		return nil
	})
	_, err := cluster.metadata.CommitObject(cluster.newOwnerContext(t), commit)
	requireErrorIs(t, err, objecterror.ErrTicketExpired)
}
