package controlapi

import (
	"context"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// Nodes act on the codes of these errors.
var (
	errNodeUnknown       = rpcerror.Define(codes.NotFound, "NODE_UNKNOWN", "the node has not joined this cluster")
	errDuplicateInstance = rpcerror.Define(
		codes.AlreadyExists, "NODE_DUPLICATE", "another running process uses this node identity",
	)
	errDialBackFailed = rpcerror.Define(
		codes.FailedPrecondition, "NODE_UNREACHABLE", "the coordinator cannot reach the node at its address",
	)
)

var (
	// heartbeatLimit is twice the rate at the smallest offline timeout.
	heartbeatLimit = rateLimit{perSecond: 10, burst: 20}
	// nodeRequestLimit applies to a node's other calls, which may query every shard.
	nodeRequestLimit = rateLimit{perSecond: 5, burst: 30}
	// failedJoinLimit applies to each source subnet.
	failedJoinLimit = rateLimit{perSecond: 2, burst: 60}
)

type nodeService struct {
	nodepb.UnimplementedNodeServiceServer
	*Server
	heartbeatRates keyedLimiter[uint32]
	requestRates   keyedLimiter[uint32]
	failedJoins    keyedLimiter[fleet.SubnetID]
}

var errNotNode = fmt.Errorf("the caller has no node certificate: %w", rpcerror.ErrUnauthenticated)

// findCaller returns the record of the calling node and takes one of its tokens.
func (service *nodeService) findCaller(
	ctx context.Context, limiter *keyedLimiter[uint32], limit rateLimit,
) (*controlpb.NodeRecord, error) {
	caller := peerauth.GetPeer(ctx)
	if !caller.IsNode {
		return nil, errNotNode
	}
	var node *controlpb.NodeRecord
	err := service.replica.confirmDenial(ctx, func() error {
		node = service.replica.state.FindNode(caller.NodeID)
		if node == nil {
			return errNodeUnknown
		}
		return nil
	})
	if err == nil && !limiter.takeToken(node.Alias, limit) {
		err = fmt.Errorf("node %d is limited to %v such calls a second: %w",
			node.Alias, limit.perSecond, rpcerror.ErrResourceExhausted)
	}
	return node, err
}

func clampByteCount(count uint64) int64 { return int64(min(count, math.MaxInt64)) }

func (service *nodeService) RequestExit(
	ctx context.Context, _ *nodepb.RequestExitRequest,
) (*nodepb.RequestExitResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err == nil && !fleet.Facts(node.Facts).HasAny(fleet.Exiting) {
		if checkExit := service.NodeHooks.CheckExit; checkExit != nil {
			if err := checkExit(); err != nil {
				return nil, err
			}
		}
		err = service.replica.proposeCommand(ctx, &controlpb.Command{Operation: &controlpb.Command_RequestExit{
			RequestExit: &controlpb.RequestExit{Alias: node.Alias},
		}})
	}
	return &nodepb.RequestExitResponse{}, err
}

func (service *nodeService) GetStatus(
	ctx context.Context, _ *nodepb.GetStatusRequest,
) (*nodepb.GetStatusResponse, error) {
	node, err := service.findCaller(ctx, &service.requestRates, nodeRequestLimit)
	if err == nil {
		err = service.replica.synchronize(ctx)
	}
	if err != nil {
		return nil, err
	}
	alias := ids.NodeAlias(node.Alias)
	node = service.replica.state.GetNode(alias)
	facts := fleet.Facts(node.Facts)
	status := &nodepb.GetStatusResponse{
		State: string(facts.Summarize()), Facts: node.Facts, Address: node.Address, JoinedAt: node.JoinedAt,
		Region:  service.replica.state.GetRegionName(fleet.RegionID(node.Region)),
		Vetting: &nodepb.Vetting{Vetted: !facts.HasAny(fleet.Unvetted)},
	}
	view, _ := service.replica.state.GetView()
	status.MinimumFreeBytes = settings.NodeMinimumFreeSpace.Get(view.Settings)
	status.NextStoreCounter = service.counters.issueCounter(alias, 0)
	if facts.HasAny(fleet.Exiting) {
		status.Exit = &nodepb.ExitProgress{RequestedAt: node.ExitRequestedAt}
	}
	for _, addFields := range service.NodeHooks.StatusProviders {
		if err := addFields(ctx, alias, status); err != nil {
			return nil, err
		}
	}
	service.convertStatusTimes(status)
	return status, nil
}
