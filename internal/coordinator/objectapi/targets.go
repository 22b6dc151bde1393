package objectapi

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/nimbara/nimbara/internal/auth/peerauth"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/placement"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// targetGroupPeriod bounds the time for which any gateway can keep one set of nodes.
	targetGroupPeriod = 10 * time.Second
	// targetGroupDomain starts the input of the MAC with a byte that is no ticketKind.
	targetGroupDomain = "\x00target group"
	// minTargetsWithoutRegions is the uploaders' quorum. Without a spare target, the suspected regions are worth a try.
	minTargetsWithoutRegions = 60
	// maxSuspectedRegions bounds the work for one request.
	maxSuspectedRegions = 16
)

// selectUploadTargets returns the nodes of a new segment. It ignores the suspected regions, and then the excluded
// nodes, if they alone would refuse the upload.
func (server *Server) selectUploadTargets(
	ctx context.Context, account ids.AccountID, request *metadatapb.BeginSegmentRequest,
) (placement.Upload, error) {
	selector := server.selectors.getSelector(request.GetConnectionLimit(), request.GetSubsetSeed(), server.getControlTime())
	restricted := server.restrictSelector(ctx, account, selector)
	random := placement.SharedRandom
	if caller := peerauth.GetPeer(ctx); caller.Role == pki.RoleGateway {
		if group := request.GetTargetGroup(); group != 0 {
			random = server.newGroupRandom(caller.Name, group)
		}
		if regions := convertRegions(request.GetSuspectedRegions()); len(regions) > 0 {
			upload, err := restricted.WithoutRegions(regions).SelectForUpload(random)
			if err == nil && len(upload.Nodes) > minTargetsWithoutRegions {
				return upload, nil
			}
		}
	}
	upload, err := restricted.SelectForUpload(random)
	if err != nil && restricted != selector {
		return selector.SelectForUpload(random)
	}
	return upload, err
}

// newGroupRandom returns the same sequence on every coordinator, so that the leaders of all shards select the same
// nodes from the same fleet view. Only a coordinator can predict it.
func (server *Server) newGroupRandom(gatewayName string, group uint64) *rand.Rand {
	period := uint64(server.getControlTime()) / uint64(targetGroupPeriod)
	seed := server.tickets.macs.GetActiveValue().ComputeMAC(func(message []byte) []byte {
		message = binary.BigEndian.AppendUint64(append(message, targetGroupDomain...), period)
		return append(binary.BigEndian.AppendUint64(message, group), gatewayName...)
	})
	return rand.New(rand.NewChaCha8(seed))
}

func convertRegions(field []uint32) (regions []fleet.RegionID) {
	for _, region := range field[:min(len(field), maxSuspectedRegions)] {
		if region <= math.MaxUint16 {
			regions = append(regions, fleet.RegionID(region))
		}
	}
	return regions
}

// selectMoreTargets uses suspectedRegions last. They have the fewest holders, so they would otherwise come first.
func (server *Server) selectMoreTargets(
	ctx context.Context, account ids.AccountID, request placement.Request, suspectedRegions []fleet.RegionID,
) []*fleet.Node {
	selector := server.restrictSelector(ctx, account, server.selectors.getWholeFleet())
	nodes := selector.WithoutRegions(suspectedRegions).SelectNodes(request, placement.SharedRandom)
	if len(nodes) == request.Count || len(suspectedRegions) == 0 {
		return nodes
	}
	request.Count -= len(nodes)
	for _, node := range nodes {
		request.Holders = append(request.Holders, node.Alias)
	}
	return append(nodes, selector.SelectNodes(request, placement.SharedRandom)...)
}
