package coordinator

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/coordinator/control"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

const (
	addressProbeInterval = time.Second
	addressProbeTimeout  = 3 * time.Second
)

// addressResolver gives each member with several addresses the one at which it answers.
type addressResolver struct {
	host      *replication.Host
	state     *control.State
	clientTLS *tls.Config
	file      *addressFile
}

func (resolver addressResolver) resolveConflicts(ctx context.Context) error {
	poll.RunNowAndAtEachTick(ctx, addressProbeInterval, func() {
		var probes sync.WaitGroup
		for _, conflict := range resolver.host.ListAddressConflicts() {
			probes.Go(func() {
				for _, address := range conflict.ListAddresses() {
					if resolver.fetchName(ctx, address, address == conflict.Announced) == conflict.Name {
						resolver.host.ResolveAddressConflict(conflict, address)
						return
					}
				}
			})
		}
		probes.Wait()
		resolver.file.saveResolutions(resolver.host.ListAddressResolutions())
	})
	return nil
}

// fetchName returns the name of the coordinator at address, or "" if none answers.
func (resolver addressResolver) fetchName(ctx context.Context, address string, isAnnounced bool) string {
	connection, err := grpc.NewClient("passthrough:///"+address, router.NewDialOptions(resolver.clientTLS)...)
	if err != nil {
		return ""
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, addressProbeTimeout)
	defer cancel()
	topology, err := clusterpb.NewTopologyClient(connection).GetTopology(ctx, &clusterpb.GetTopologyRequest{})
	if err != nil || resolver.isOtherCluster(topology) {
		return ""
	}
	// An empty coordinator of the live cluster also announces itself to a trial restore at an address in its file.
	if isAnnounced && resolver.mayBeTrial() && topology.ClusterId != resolver.host.GetClusterID() {
		return ""
	}
	return topology.GetName()
}

// mayBeTrial reports whether the local cluster is a restore that neither its predecessor nor a join token has confirmed.
func (resolver addressResolver) mayBeTrial() bool {
	incarnation := resolver.state.GetIncarnationRecord()
	return incarnation.GetAwaitsJoinToken() || len(incarnation.GetUnconfirmedAddresses()) > 0
}

// isOtherCluster recognizes a trial restore, which may use a member's name at its former address. A higher
// incarnation can also be that of an override which this coordinator has missed.
func (resolver addressResolver) isOtherCluster(topology *clusterpb.GetTopologyResponse) bool {
	isCurrent := resolver.host.GetGroup(ids.ControlGroup).CheckCurrent() == nil
	clusterID := resolver.host.GetClusterID()
	isRestore := clusterID != 0 && topology.ClusterId != 0 && topology.ClusterId != clusterID
	return ids.Incarnation(topology.Incarnation) > resolver.state.GetIncarnation() &&
		(topology.AwaitsJoinToken || topology.LacksFleet && (isCurrent || isRestore))
}
