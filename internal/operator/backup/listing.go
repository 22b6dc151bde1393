package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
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

// listing reads the recent pieces of one node in one shard, in segment order.
type listing struct {
	config      *verify.Config
	alias       ids.NodeAlias
	minDeadline clustertime.Time
	// offersLostPieces adds the pieces of any age that the metadata marks as lost on the node.
	offersLostPieces bool

	// unread is the rest of the last page.
	unread    []piecelist.Entry
	pageCount int
	// hasEnded is set after the last page, and after err.
	hasEnded bool
	err      error
}

func (list *listing) isExhausted() bool { return list.hasEnded && len(list.unread) == 0 }

// takeEntries returns the node's entries for segments, which must be sorted and follow those of earlier calls.
func (list *listing) takeEntries(ctx context.Context, segments []ids.SegmentID) (entries []piecelist.Entry) {
	for len(segments) > 0 && !list.isExhausted() {
		if len(list.unread) == 0 {
			isAdmitted := list.config.DelayBudget.RunCall(list.alias, func() {
				list.unread, list.err = list.fetchPageWithRetries(ctx, segments[0])
			})
			if !isAdmitted {
				list.err = fmt.Errorf("node %d has exceeded its delay budget", list.alias)
			}
			list.hasEnded = len(list.unread) < piecelist.PageLength
			continue
		}
		index, found := slices.BinarySearchFunc(segments, list.unread[0].Segment, piecelist.CompareSegments)
		if index == len(segments) {
			break
		}
		if found {
			entries = append(entries, list.unread[0])
			index++
		}
		segments = segments[index:]
		list.unread = list.unread[1:]
	}
	return entries
}

func (list *listing) fetchPageWithRetries(ctx context.Context, firstSegment ids.SegmentID) ([]piecelist.Entry, error) {
	list.pageCount++
	if list.pageCount > maxListPages {
		return nil, fmt.Errorf("node %d listed more than %d pages", list.alias, maxListPages)
	}
	for attempt := 1; ; attempt++ {
		view, _ := list.config.Cluster.GetView()
		node := view.Nodes.GetNode(list.alias)
		if node == nil {
			return nil, fmt.Errorf("node %d is unknown", list.alias)
		}
		entries, err := list.fetchPage(ctx, node, firstSegment)
		isLastAttempt := attempt == maxListAttempts || !node.Facts.IsReachable()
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
