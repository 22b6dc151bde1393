package simulated

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/coding/segment"
	"github.com/nimbara/nimbara/internal/coordinator/controlapi"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/fleetwatch"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// ErrWrongAnswer reports a response that differs from the loaded or uploaded object.
var ErrWrongAnswer = errors.New("wrong answer")

// Customers makes the metadata calls of uploads and downloads, and signs the receipts
// of the nodes. It is safe for concurrent use.
type Customers struct {
	data    dataset.Dataset
	fleet   *fleetwatch.Watcher
	routers []*router.Router
	// credentials is indexed by bucket ID - 1.
	credentials []grpcmetadata.MD
}

// NewCustomers returns the customers of data, which spread their calls over routers.
func NewCustomers(data dataset.Dataset, fleet *fleetwatch.Watcher, routers []*router.Router) *Customers {
	customers := &Customers{data: data, fleet: fleet, routers: routers}
	for index := range data.AccountCount {
		accessKey := dataset.GetAccessKey(ids.BucketID(index + 1))
		customers.credentials = append(customers.credentials, grpcmetadata.MD{
			controlapi.AccessKeyHeader: {accessKey},
			controlapi.SecretKeyHeader: {controlapi.DeriveSecretKey(data.MasterKey, accessKey)},
		})
	}
	return customers
}

// Object is the expected answer to a download.
type Object struct {
	Bucket ids.BucketID
	Name   string
	dataset.Content
}

func callShard[Request, Response any](ctx context.Context, customers *Customers, object *Object, request Request,
	method func(metadatapb.MetadataClient, context.Context, Request, ...grpc.CallOption) (Response, error),
) (Response, error) {
	ctx = grpcmetadata.NewOutgoingContext(ctx, customers.credentials[object.Bucket-1])
	group := ids.LocateShard(object.Bucket, object.Name, customers.data.ShardCount).Group()
	return router.CallMethod(
		ctx, customers.routers[rand.IntN(len(customers.routers))], group, metadatapb.NewMetadataClient, method, request,
	)
}

// Upload commits a new object with a random name in a random bucket.
func (customers *Customers) Upload(ctx context.Context) (Object, error) {
	object := Object{
		Bucket: ids.BucketID(1 + rand.IntN(customers.data.AccountCount)),
		Name:   fmt.Sprintf("new/%016x.tar", rand.Uint64()),
	}
	object.Size = 1 + rand.Uint32N(ids.MaxSegmentSize)
	for offset := 0; offset < len(object.Root); offset += 8 {
		binary.BigEndian.PutUint64(object.Root[offset:], rand.Uint64())
	}
	begun, err := callShard(
		ctx,
		customers,
		&object,
		&metadatapb.BeginSegmentRequest{
			BucketId: uint64(object.Bucket),
			Key:      object.Name,
			MaxSize:  object.Size,
		},
		metadatapb.MetadataClient.BeginSegment,
	)
	if err != nil {
		return object, fmt.Errorf("begin segment: %w", err)
	}
	object.ID, object.Key = ids.SegmentID(begun.SegmentId), segment.Key(begun.SegmentKey)
	if err := customers.checkRandomOrder(begun.Orders, order.ActionPut, object.ID); err != nil {
		return object, err
	}
	receipts, err := customers.signReceipts(ctx, begun.Orders, object.Content)
	if err != nil {
		return object, err
	}
	_, err = callShard(ctx, customers, &object, &metadatapb.CommitObjectRequest{
		BucketId: uint64(object.Bucket),
		Key:      object.Name,
		Etag:     object.GetETag(),
		Content: &metadatapb.Content{
			Segment: &metadatapb.UploadedSegment{
				Ticket:   begun.Ticket,
				Size:     object.Size,
				Root:     object.Root[:],
				Receipts: receipts,
			},
		},
	}, metadatapb.MetadataClient.CommitObject)
	if err != nil {
		return object, fmt.Errorf("commit object: %w", err)
	}
	return object, nil
}

func (customers *Customers) signReceipts(
	ctx context.Context, orders *metadatapb.Orders, content dataset.Content,
) (*metadatapb.Receipts, error) {
	layout, err := segment.NewLayout(int(content.Size))
	if err != nil {
		return nil, err
	}
	receipts := &metadatapb.Receipts{
		PieceNumbers: orders.PieceNumbers,
		Aliases:      orders.Aliases,
		KeyVersions:  orders.KeyVersions,
		Macs:         make([]byte, 0, len(orders.Macs)),
	}
	view, _ := customers.fleet.GetView()
	for index, alias := range orders.Aliases {
		node := view.Nodes.GetNode(ids.NodeAlias(alias))
		if node == nil {
			err := customers.fleet.Refresh(ctx)
			view, _ = customers.fleet.GetView()
			node = view.Nodes.GetNode(ids.NodeAlias(alias))
			if node == nil {
				return nil, errors.Join(err, fmt.Errorf("an order names the unknown alias %d", alias))
			}
		}
		receipt := order.Receipt{
			Node:           node.ID,
			Piece:          ids.PieceID{Segment: content.ID, Number: ids.PieceNumber(orders.PieceNumbers[index])},
			Root:           content.Root,
			Length:         uint32(layout.PieceLength),
			ShareSize:      uint32(layout.ShareSize),
			CommitDeadline: clustertime.Time(orders.CommitDeadline),
			KeyVersion:     uint16(orders.KeyVersions[index]),
		}
		key := customers.fleet.GetKeyring().GetKey(node.ID, receipt.KeyVersion)
		key.SignReceipt(&receipt)
		receipts.Macs = append(receipts.Macs, receipt.MAC[:]...)
	}
	return receipts, nil
}

// checkRandomOrder verifies one order as its node would.
func (customers *Customers) checkRandomOrder(orders *metadatapb.Orders, action order.Action, id ids.SegmentID) error {
	if count := len(orders.GetAliases()); count < ids.MinimumCommitPieces {
		return fmt.Errorf("segment %s has %d orders, expected at least %d: %w",
			id, count, ids.MinimumCommitPieces, ErrWrongAnswer)
	}
	index := rand.IntN(len(orders.Aliases))
	view, _ := customers.fleet.GetView()
	node := view.Nodes.GetNode(ids.NodeAlias(orders.Aliases[index]))
	if node == nil {
		return nil // The node joined after this process's view.
	}
	received := order.Order{
		Action:         action,
		Piece:          ids.PieceID{Segment: id, Number: ids.PieceNumber(orders.PieceNumbers[index])},
		SizeLimit:      orders.SizeLimit,
		Expiry:         clustertime.Time(orders.Expiry),
		CommitDeadline: clustertime.Time(orders.CommitDeadline),
		KeyVersion:     uint16(orders.KeyVersions[index]),
		MAC:            order.MAC(orders.Macs[index*order.MACSize:]),
	}
	key := customers.fleet.GetKeyring().GetKey(node.ID, received.KeyVersion)
	if err := key.CheckOrder(&received, action, customers.fleet.GetControlTime()); err != nil {
		return fmt.Errorf("order for piece %s: %w: %w", received.Piece, err, ErrWrongAnswer)
	}
	return nil
}

// drawZipfIndex returns an index below count. A log-uniform rank k has a density of 1/k.
// Multiplying it by a prime scatters the popular objects over the blocks of the store.
func drawZipfIndex(count int) int {
	const scatterPrime = 2_654_435_761
	rank := uint64(math.Pow(float64(count+1), rand.Float64()))
	return int(rank * scatterPrime % uint64(count))
}

// DrawLoadedObject returns a random object of the dataset.
func (customers *Customers) DrawLoadedObject(isZipf bool) (object Object) {
	objectIndex := rand.IntN(customers.data.SegmentCount)
	if isZipf {
		objectIndex = drawZipfIndex(customers.data.SegmentCount)
	}
	object.Bucket, object.Name = customers.data.GetObjectName(objectIndex)
	object.Content = customers.data.GetContent(customers.data.LocateObject(objectIndex), objectIndex)
	return object
}

// Download reads the metadata of expected and verifies it.
func (customers *Customers) Download(ctx context.Context, expected Object) error {
	response, err := callShard(
		ctx,
		customers,
		&expected,
		&metadatapb.GetObjectRequest{
			BucketId: uint64(expected.Bucket),
			Key:      expected.Name,
		},
		metadatapb.MetadataClient.GetObject,
	)
	if err != nil {
		return fmt.Errorf("get object: %w", err)
	}
	actual := response.GetSegment()
	if !bytes.Equal(actual.GetSegmentId(), expected.ID[:]) || !bytes.Equal(actual.GetRoot(), expected.Root[:]) ||
		!bytes.Equal(actual.GetSegmentKey(), expected.Key[:]) ||
		actual.GetSize() != expected.Size ||
		response.GetObject().GetEtag() != expected.GetETag() {
		return fmt.Errorf("object %q of bucket %d has segment %x, expected %s with its root, key, size and ETag: %w",
			expected.Name, expected.Bucket, actual.GetSegmentId(), expected.ID, ErrWrongAnswer)
	}
	return customers.checkRandomOrder(actual.GetOrders(), order.ActionGet, expected.ID)
}
