package readiness

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	candidateCount = 256
	// A test dials smallSampleSize nodes, and largeSampleSize if one of them fails. With a
	// quarter of the listed nodes down, the large sample fails once in 25,000 tests.
	smallSampleSize = 4
	largeSampleSize = 32
)

// nodeSampler dials random nodes. It opens new connections, because an open one does not
// show that its route still works, and a gateway without requests has no other evidence.
type nodeSampler struct {
	dialer *net.Dialer
	// candidates is the last list of healthy nodes that a coordinator returned.
	candidates []*metadatapb.NodeAddress
	// hasTooFewOnlineNodes is from the same response.
	hasTooFewOnlineNodes bool
}

// checkNodes fails if too few nodes are online for a read, or the share of reachable ones is too small for an upload.
func (sampler *nodeSampler) checkNodes(ctx context.Context, coordinators *router.Router) error {
	sampler.refreshCandidates(ctx, coordinators)
	if sampler.hasTooFewOnlineNodes {
		return fmt.Errorf("fewer than %d nodes are online", ids.RequiredPieces)
	}
	if _, err := sampler.dialNodes(ctx, sampler.drawSample(smallSampleSize)); err == nil {
		return nil
	}
	sample := sampler.drawSample(largeSampleSize)
	reachedCount, err := sampler.dialNodes(ctx, sample)
	if reachedCount*ids.TotalPieces < len(sample)*ids.MinimumCommitPieces {
		return fmt.Errorf("it reaches %d of %d sampled nodes: %w", reachedCount, len(sample), err)
	}
	return nil
}

// refreshCandidates keeps the old list after an error, which checkLeaders reports.
func (sampler *nodeSampler) refreshCandidates(ctx context.Context, coordinators *router.Router) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	request := &metadatapb.ListRingNodesRequest{Count: candidateCount, SubsetSeed: rand.Uint32()}
	response, err := router.CallAny(ctx, coordinators,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*metadatapb.ListRingNodesResponse, error) {
			return metadatapb.NewUploadRingClient(connection).ListRingNodes(ctx, request)
		})
	if err == nil {
		sampler.candidates = response.GetNodes()
		sampler.hasTooFewOnlineNodes = response.GetHasTooFewOnlineNodes()
	}
}

func (sampler *nodeSampler) drawSample(size int) []*metadatapb.NodeAddress {
	nodes := sampler.candidates
	rand.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:min(size, len(nodes))]
}

// dialNodes returns the number of completed TLS handshakes, and the first error.
func (sampler *nodeSampler) dialNodes(ctx context.Context, nodes []*metadatapb.NodeAddress) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var reachedCount atomic.Int32
	var dials errgroup.Group
	for _, node := range nodes {
		dials.Go(func() error {
			nodeID, err := ids.NodeIDFromBytes(node.GetNodeId())
			if err != nil {
				return err
			}
			dialer := tls.Dialer{NetDialer: sampler.dialer, Config: pki.NewNodeDialTLS(nodeID)}
			connection, err := dialer.DialContext(ctx, "tcp", node.GetAddress())
			if err != nil {
				return err
			}
			reachedCount.Add(1)
			return connection.Close()
		})
	}
	err := dials.Wait()
	return int(reachedCount.Load()), err
}
