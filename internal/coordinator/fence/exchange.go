package fence

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/poll"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/clusterpb"
)

const (
	// exchangeInterval is the time for which a reconnected coordinator may still serve
	// the clients that know no other.
	exchangeInterval = 500 * time.Millisecond
	exchangeTimeout  = 5 * time.Second
	// takeoverDivisor is such that one coordinator of five hears from its share of the nodes
	// even after the loss of three quarters of them.
	takeoverDivisor = 20
)

// Run exchanges identities with the other coordinators until ctx is canceled. It returns
// an error, which must stop the process, once a restore has superseded the data directory.
func (fence *Fence) Run(ctx context.Context) error {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cancelByAddress := map[string]context.CancelFunc{}
	for {
		fence.config.SetOutdatedMembers(fence.listOutdatedMembers())
		addresses := fence.listAddresses()
		for _, address := range addresses {
			if cancelByAddress[address] == nil {
				exchangeContext, cancelExchange := context.WithCancel(ctx)
				cancelByAddress[address] = cancelExchange
				exchanges.Go(func() { fence.runExchanges(exchangeContext, address) })
			}
		}
		for address, cancelExchange := range cancelByAddress {
			if !slices.Contains(addresses, address) {
				cancelExchange()
				delete(cancelByAddress, address)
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

// listAddresses includes the coordinators of the previous incarnation only after its nodes
// have moved here, so that a trial restore on other hosts does not stop the live cluster.
func (fence *Fence) listAddresses() []string {
	addresses := fence.config.ListAddresses()
	previousAddresses := fence.config.State.GetIncarnationRecord().GetPreviousAddresses()
	if len(previousAddresses) > 0 && fence.hasTakenOverNodes() {
		return slices.Concat(addresses, previousAddresses)
	}
	return addresses
}

func (fence *Fence) hasTakenOverNodes() bool {
	view, _ := fence.config.State.GetView()
	nodeCount := 0
	for node := range view.Nodes.AllNodes() {
		if !node.Facts.IsFinal() {
			nodeCount++
		}
	}
	fence.mutex.Lock()
	defer fence.mutex.Unlock()
	return len(fence.returnedNodes) > nodeCount/takeoverDivisor
}

func (fence *Fence) runExchanges(ctx context.Context, address string) {
	connection, err := grpc.NewClient("passthrough:///"+address, router.NewDialOptions(fence.config.TLS)...)
	if err != nil {
		return // No coordinator can have a malformed address.
	}
	defer connection.Close()
	client := clusterpb.NewFencingClient(connection)
	poll.RunNowAndAtEachTick(ctx, exchangeInterval, func() {
		callContext, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		request := fence.getIdentity()
		request.UnconfirmedAddresses = fence.config.State.GetIncarnationRecord().GetUnconfirmedAddresses()
		request.AwaitsJoinToken = fence.AwaitsJoinToken()
		if peer, err := client.ExchangeIdentity(callContext, request); err == nil {
			fence.observeAnswer(address, peer)
		}
	})
}

// observeAnswer ignores another cluster at an address that this one has left, since that may be a
// trial restore. A real restore there calls this coordinator itself, once it has taken over the nodes.
func (fence *Fence) observeAnswer(address string, peer *clusterpb.Identity) {
	isSameCluster := peer.ClusterId == fence.config.GetClusterID()
	if isSameCluster {
		fence.recordAdmission(peer)
	}
	fence.recordIncarnation(address, peer)
	if isSameCluster || fence.isMemberAddress(address) {
		fence.observePeer(peer)
	}
}

// isMemberAddress is false while the data directory is empty, because the configured members may be former ones.
// A member with several addresses may have left any of them, so none counts before it has answered at one.
func (fence *Fence) isMemberAddress(address string) bool {
	if fence.config.GetClusterID() == 0 {
		return false
	}
	return slices.ContainsFunc(fence.config.ListMembers(), func(member replication.Member) bool {
		return member.Address == address && !fence.config.HasUnresolvedAddress(member.Name)
	})
}

// isTrialRestore reports whether caller is a restore that has kept no address of this cluster and created no
// join token. Only nodes with outdated addresses can have moved to it, so it cannot replace this cluster.
func (fence *Fence) isTrialRestore(caller *clusterpb.Identity) bool {
	addresses := caller.GetUnconfirmedAddresses()
	keepsNoAddress := len(addresses) > 0 && !slices.ContainsFunc(addresses, fence.isMemberAddress)
	return caller.ClusterId != fence.config.GetClusterID() && (caller.GetAwaitsJoinToken() || keepsNoAddress)
}

// Register adds the Fencing service.
func (fence *Fence) Register(registrar grpc.ServiceRegistrar) {
	clusterpb.RegisterFencingServer(registrar, fence)
}

// ExchangeIdentity implements clusterpb.FencingServer.
func (fence *Fence) ExchangeIdentity(_ context.Context, peer *clusterpb.Identity) (*clusterpb.Identity, error) {
	if !fence.isTrialRestore(peer) {
		fence.observePeer(peer)
	}
	answer := fence.getIdentity()
	// The live cluster may still take the address of a trial restore for that of a member.
	if err := fence.checkNotTrial(); err != nil && peer.ClusterId != answer.ClusterId {
		return nil, err
	}
	answer.Admission = fence.newAdmission()
	return answer, nil
}
