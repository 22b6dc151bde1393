package fence

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

const (
	// exchangeInterval is the time for which a reconnected coordinator may still serve
	// the clients that know no other.
	exchangeInterval = 500 * time.Millisecond
	exchangeTimeout  = 5 * time.Second
)

// exchangeTarget is an address to which this coordinator sends its identity.
type exchangeTarget struct {
	address string
	// isPredecessor holds for an address that a restore has left. Its answers have no authority.
	isPredecessor bool
}

// Run exchanges identities with the other coordinators until ctx is canceled. It returns
// an error, which must stop the process, once a restore has superseded the data directory.
func (fence *Fence) Run(ctx context.Context) error {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cancelByTarget := map[exchangeTarget]context.CancelFunc{}
	for {
		fence.config.SetOutdatedMembers(fence.listOutdatedMembers())
		targets := fence.listTargets()
		for _, target := range targets {
			if cancelByTarget[target] == nil {
				exchangeContext, cancelExchange := context.WithCancel(ctx)
				cancelByTarget[target] = cancelExchange
				exchanges.Go(func() { fence.runExchanges(exchangeContext, target) })
			}
		}
		for target, cancelExchange := range cancelByTarget {
			if !slices.Contains(targets, target) {
				cancelExchange()
				delete(cancelByTarget, target)
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case reason := <-fence.supersession:
			markerPath := filepath.Join(fence.config.DataDirectory, markerFileName)
			return errors.Join(reason, atomicfile.Write(markerPath, []byte(reason.Error())))
		case <-time.After(exchangeInterval):
		}
	}
}

// listTargets includes the coordinators from before the last restore while access is unlocked. Until the
// unlock, only they can serve customers.
func (fence *Fence) listTargets() (targets []exchangeTarget) {
	addresses := fence.config.ListAddresses()
	for _, address := range addresses {
		targets = append(targets, exchangeTarget{address: address})
	}
	if fence.config.State.GetAccessLock() != nil {
		return targets
	}
	for _, address := range fence.config.State.GetIncarnationRecord().GetPreviousAddresses() {
		if !slices.Contains(addresses, address) {
			targets = append(targets, exchangeTarget{address: address, isPredecessor: true})
		}
	}
	return targets
}

func (fence *Fence) runExchanges(ctx context.Context, target exchangeTarget) {
	tlsConfig := fence.config.TLS
	if target.isPredecessor {
		// It has missed every later rotation of the secrets, and its answers are ignored.
		tlsConfig = tlsConfig.Clone()
		pki.RemoveEndorsementRequirement(tlsConfig)
	}
	connection, err := grpc.NewClient("passthrough:///"+target.address, router.NewDialOptions(tlsConfig)...)
	if err != nil {
		return // No coordinator can have a malformed address.
	}
	defer connection.Close()
	client := clusterpb.NewFencingClient(connection)
	poll.RunNowAndAtEachTick(ctx, exchangeInterval, func() {
		callContext, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		peer, err := client.ExchangeIdentity(callContext, fence.getIdentity())
		if err == nil && !target.isPredecessor {
			fence.observeAnswer(target.address, peer)
		}
	})
}

func (fence *Fence) observeAnswer(address string, peer *clusterpb.Identity) {
	if peer.ClusterId == fence.config.GetClusterID() {
		fence.recordAdmission(peer)
	}
	fence.recordIncarnation(address, peer)
	fence.observePeer(peer)
}

// Register adds the Fencing service.
func (fence *Fence) Register(registrar grpc.ServiceRegistrar) {
	clusterpb.RegisterFencingServer(registrar, fence)
}

// ExchangeIdentity implements clusterpb.FencingServer.
func (fence *Fence) ExchangeIdentity(_ context.Context, peer *clusterpb.Identity) (*clusterpb.Identity, error) {
	fence.observePeer(peer)
	answer := fence.getIdentity()
	answer.Admission = fence.newAdmission()
	return answer, nil
}
