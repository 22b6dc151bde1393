package coordinator

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/poll"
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
	clientTLS *tls.Config
	file      *addressFile
}

func (resolver addressResolver) resolveConflicts(ctx context.Context) error {
	poll.RunNowAndAtEachTick(ctx, addressProbeInterval, func() {
		var probes sync.WaitGroup
		for _, conflict := range resolver.host.ListAddressConflicts() {
			probes.Go(func() {
				for _, address := range conflict.ListAddresses() {
					if resolver.fetchName(ctx, address) == conflict.Name {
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
func (resolver addressResolver) fetchName(ctx context.Context, address string) string {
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
	return topology.GetName()
}

// isOtherCluster reports whether a restore separates topology from the local cluster. Both may use the same names.
func (resolver addressResolver) isOtherCluster(topology *clusterpb.GetTopologyResponse) bool {
	clusterID := resolver.host.GetClusterID()
	return clusterID != 0 && topology.ClusterId != 0 && topology.ClusterId != clusterID
}
