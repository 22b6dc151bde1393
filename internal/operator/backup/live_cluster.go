package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// liveClusterTimeout is the delay of a restore whose previous coordinators do not answer.
const liveClusterTimeout = 2 * time.Second

// CompareWithLiveCluster sets AwaitsJoinToken if the previous cluster answers and has no member at a restored
// address. It may have left those addresses since the backup, which nodes that were offline do not know.
// Without an answer it sets UnconfirmedAddresses, with which the previous coordinators make that comparison later.
func (restorer *Restorer) CompareWithLiveCluster(ctx context.Context, authorityPEM []byte) error {
	clientTLS, err := pki.NewClientTLS(authorityPEM, nil)
	if err != nil {
		return err
	}
	coordinators, err := router.New(router.Config{Addresses: restorer.incarnation.PreviousAddresses, TLS: clientTLS})
	if err != nil {
		return err
	}
	defer coordinators.Close()
	callContext, cancel := context.WithTimeout(ctx, liveClusterTimeout)
	defer cancel()
	topology, err := coordinators.GetTopology(callContext)
	// A later restore without the fleet may be another trial, whose members prove nothing.
	mayBeTrial := err == nil && topology.IsUnconfirmedRestore && !topology.HasFleet &&
		coordinators.GetIncarnation() > restorer.knownIncarnation
	if errors.Is(err, rpcerror.ErrUnavailable) || mayBeTrial {
		for _, member := range restorer.bootstrap.Members {
			restorer.incarnation.UnconfirmedAddresses = append(restorer.incarnation.UnconfirmedAddresses, member.Address)
		}
		return ctx.Err()
	}
	keepsAddress := slices.ContainsFunc(topology.Coordinators, func(coordinator router.Coordinator) bool {
		return restorer.usesAddressOf(coordinator) && !slices.Contains(topology.UnresolvedAddresses, coordinator.Address)
	})
	if err == nil && !keepsAddress {
		restorer.incarnation.AwaitsJoinToken = true
	}
	return err
}

func (restorer *Restorer) usesAddressOf(coordinator router.Coordinator) bool {
	return slices.ContainsFunc(restorer.bootstrap.Members, func(member replication.Member) bool {
		return member.Address == coordinator.Address
	})
}
