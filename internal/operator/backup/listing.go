package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/record"
	"github.com/nimbara/nimbara/internal/operator/verify"
	"github.com/nimbara/nimbara/internal/rpc/piecelist"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

const (
	// maxListPages is 4 million segments in one shard. It bounds the time that a node can waste.
	maxListPages      = 4096
	maxListAttempts   = 3
	listRetryDelay    = 500 * time.Millisecond
	listOrderLifetime = time.Hour
)

var errListingUnsupported = errors.New("the node's release cannot list pieces")

// listing reads the pieces of one node, in segment order.
type listing struct {
	config      *verify.Config
	alias       ids.NodeAlias
	minDeadline clustertime.Time
	// offersLostPieces adds the pieces of any age that the metadata marks as lost on the node.
	offersLostPieces bool
	// hasFailed limits each page to one attempt.
	hasFailed bool

	// pageCount is that of the last shard.
	pageCount int
	err       error
}

// visitListings calls visit with each entry of listings that has a segment of batch, and with the index of that. batch is
// sorted. The calls for different nodes are concurrent. Each node needs one connection, however few the pool has.
func visitListings(ctx context.Context, batch []record.View, listings []*listing, concurrency int,
	visit func(list *listing, index int, entry piecelist.Entry),
) {
	segments := make([]ids.SegmentID, len(batch))
	for index, view := range batch {
		segments[index] = view.GetID()
	}
	var fetches errgroup.Group
	fetches.SetLimit(concurrency)
	for _, list := range listings {
		fetches.Go(func() error {
			list.err = list.visitEntries(ctx, segments, func(index int, entry piecelist.Entry) { visit(list, index, entry) })
			return nil
		})
	}
	_ = fetches.Wait() // Each listing keeps its own error.
}

func (list *listing) visitEntries(ctx context.Context, segments []ids.SegmentID, visit func(int, piecelist.Entry)) error {
	// Invariant: the entries of segments[:index] have been visited.
	for index := 0; index < len(segments); {
		shard := segments[index].Shard()
		shardEnd := sort.Search(len(segments), func(other int) bool { return segments[other].Shard() > shard })
		for list.pageCount = 0; index < shardEnd; {
			entries, err := list.fetchPageWithinBudget(ctx, segments[index])
			if err != nil {
				return err
			}
			for _, entry := range entries {
				offset, isFound := findSegment(segments[index:shardEnd], entry.Segment)
				index += offset
				if isFound {
					visit(index, entry)
					index++
				}
			}
			if len(entries) < piecelist.PageLength {
				index = shardEnd
			}
		}
	}
	return nil
}

// findSegment is an exponential search, because a node's next entry is near the start of segments.
func findSegment(segments []ids.SegmentID, id ids.SegmentID) (index int, isFound bool) {
	end := 1
	for end < len(segments) && piecelist.CompareSegments(segments[end-1], id) < 0 {
		end *= 4
	}
	return slices.BinarySearchFunc(segments[:min(end, len(segments))], id, piecelist.CompareSegments)
}

func (list *listing) fetchPageWithinBudget(ctx context.Context, firstSegment ids.SegmentID) (entries []piecelist.Entry, err error) {
	list.pageCount++
	if list.pageCount > maxListPages {
		return nil, fmt.Errorf("node %d listed more than %d pages", list.alias, maxListPages)
	}
	isAdmitted := list.config.DelayBudget.RunCall(list.alias, func() { entries, err = list.fetchPageWithRetries(ctx, firstSegment) })
	if !isAdmitted {
		return nil, fmt.Errorf("node %d has exceeded its delay budget", list.alias)
	}
	return entries, err
}

func (list *listing) fetchPageWithRetries(ctx context.Context, firstSegment ids.SegmentID) ([]piecelist.Entry, error) {
	for attempt := 1; ; attempt++ {
		view, _ := list.config.Cluster.GetView()
		node := view.Nodes.GetNode(list.alias)
		if node == nil {
			return nil, fmt.Errorf("node %d is unknown", list.alias)
		}
		entries, err := list.fetchPage(ctx, node, firstSegment)
		isLastAttempt := attempt == maxListAttempts || list.hasFailed || !node.Facts.IsReachable()
		if err == nil || errors.Is(err, errListingUnsupported) || isLastAttempt {
			return entries, err
		}
		if err := poll.SleepFor(ctx, listRetryDelay); err != nil {
			return nil, err
		}
		list.config.Pool.ExpireDialFailure(node.ID)
	}
}

func (list *listing) fetchPage(ctx context.Context, node *fleet.Node, firstSegment ids.SegmentID,
) ([]piecelist.Entry, error) {
	request := piecelist.NewOrder(firstSegment, list.minDeadline)
	request.Expiry = list.config.Cluster.GetControlTime().Add(listOrderLifetime)
	request.KeyVersion = node.KeyVersion
	list.config.Cluster.GetKeyring().SignOrder(node.ID, &request)
	call := &piecerpc.Call{
		Node: piecerpc.Node{ID: node.ID, Address: node.Address},
		Gets: []piecerpc.GetItem{{Order: request}},
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(list.config.NodeTimeout, verify.DefaultNodeTimeout))
	defer cancel()
	if err := list.config.Pool.Do(ctx, call); err != nil {
		return nil, err
	}
	defer call.Release()
	switch result := call.GetResults[0]; result.Status {
	case piecerpc.StatusOK:
		return piecelist.ParsePage(result.Data, firstSegment)
	case piecerpc.StatusNotFound:
		return nil, errListingUnsupported
	default:
		return nil, fmt.Errorf("node %d answered a list request with status %q", list.alias, result.Status)
	}
}
