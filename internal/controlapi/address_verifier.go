package controlapi

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/control"
	"github.com/nimbara/nimbara/internal/control/dialback"
	"github.com/nimbara/nimbara/internal/control/liveness"
	"github.com/nimbara/nimbara/internal/ids"
	"github.com/nimbara/nimbara/internal/rpcerror"
	"github.com/nimbara/nimbara/internal/settings"
	"github.com/nimbara/nimbara/proto/controlpb"
)

const (
	dialBackTimeout = 5 * time.Second
	// maxConcurrentJoins and maxConcurrentChanges bound the descriptors of dial-backs.
	maxConcurrentJoins   = 512
	maxConcurrentChanges = 64
	// changeQueueLength lets the whole fleet restart with new addresses. A change that
	// does not fit is queued by the node's next heartbeat.
	changeQueueLength = 32 << 10
)

var errVerificationPending = errors.New("the address is being verified")

// addressVerifier dials back nodes that join or change their address.
type addressVerifier struct {
	replica   *replica
	dial      dialback.Func
	joinSlots chan struct{}
	queue     chan *addressChange

	// mutex guards changes and the mutable fields of its elements.
	mutex   sync.Mutex
	changes map[ids.NodeAlias]*addressChange
}

// addressChange is a node's request for a location that differs from its record.
type addressChange struct {
	node        *controlpb.NodeRecord
	address     string
	observedIP  netip.Addr
	requestedAt time.Time

	isQueued    bool
	attemptedAt time.Time
	err         error
	// isOldAddressAlive holds if the node's key answered at the recorded address.
	isOldAddressAlive bool
}

func newAddressVerifier(replica *replica, dial dialback.Func) *addressVerifier {
	return &addressVerifier{
		replica: replica, dial: dial, changes: map[ids.NodeAlias]*addressChange{},
		joinSlots: make(chan struct{}, maxConcurrentJoins), queue: make(chan *addressChange, changeQueueLength),
	}
}

func (verifier *addressVerifier) getSettings() settings.Values {
	view, _ := verifier.replica.state.GetView()
	return view.Settings
}

func (verifier *addressVerifier) dialNode(ctx context.Context, id ids.NodeID, address string) error {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	return verifier.dial(ctx, id, address, settings.NodeAllowPrivateAddresses.Get(verifier.getSettings()))
}

// verifyJoin returns an error that wraps errDialBackFailed if the node does not answer.
func (verifier *addressVerifier) verifyJoin(ctx context.Context, id ids.NodeID, address string) error {
	select {
	case verifier.joinSlots <- struct{}{}:
		defer func() { <-verifier.joinSlots }()
	default:
		return fmt.Errorf("%d dial-backs are in progress: %w", maxConcurrentJoins, rpcerror.ErrUnavailable)
	}
	if err := verifier.dialNode(ctx, id, address); err != nil {
		return fmt.Errorf("%w: %s", errDialBackFailed, err.Error())
	}
	return nil
}

// checkLocation returns nil if the record of node has address and the subnet of
// observedIP. Otherwise it schedules the change and returns why it has not been made.
// isReachable reports whether clients find the node at its recorded address.
func (verifier *addressVerifier) checkLocation(node *controlpb.NodeRecord, address string, observedIP netip.Addr) (isReachable bool, err error) {
	if address == node.Address && uint64(control.GetSubnet(observedIP)) == node.Subnet {
		return true, nil
	}
	if err := dialback.CheckSyntax(address); err != nil {
		return false, err
	}
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	values, alias := verifier.getSettings(), ids.NodeAlias(node.Alias)
	change := verifier.changes[alias]
	// A node has at most one attempt queued, and one per heartbeat interval.
	canAttempt := change == nil || (!change.isQueued && time.Since(change.attemptedAt) >= liveness.GetHeartbeatInterval(values)/2)
	isRepeated := change != nil && change.address == address && change.observedIP == observedIP &&
		change.node.AddressVersion == node.AddressVersion && time.Since(change.attemptedAt) < 2*settings.NodeOfflineTimeout.Get(values)
	if !isRepeated {
		if !canAttempt {
			return address == node.Address, errVerificationPending
		}
		change = &addressChange{node: node, address: address, observedIP: observedIP, requestedAt: time.Now(), err: errVerificationPending}
		verifier.changes[alias] = change
	}
	if canAttempt {
		select {
		case verifier.queue <- change:
			change.isQueued, change.attemptedAt = true, time.Now()
		default:
		}
	}
	if address == node.Address {
		return true, nil
	}
	return change.isOldAddressAlive, change.err
}

// verifyChanges serves the queue until ctx is canceled.
func (verifier *addressVerifier) verifyChanges(ctx context.Context) {
	var workers sync.WaitGroup
	for range maxConcurrentChanges {
		workers.Go(func() {
			for {
				select {
				case change := <-verifier.queue:
					isOldAddressAlive, err := verifier.attemptChange(ctx, change)
					verifier.mutex.Lock()
					change.isQueued, change.isOldAddressAlive, change.err = false, isOldAddressAlive, err
					verifier.mutex.Unlock()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	workers.Wait()
}

// attemptChange records the new location if the node answers there. While the old
// address answers too, the request may come from a second copy of the identity, so it
// must first persist for an offline timeout, in which the leader detects such a copy.
func (verifier *addressVerifier) attemptChange(ctx context.Context, change *addressChange) (isOldAddressAlive bool, err error) {
	id := ids.NodeID(change.node.Id)
	var oldDial sync.WaitGroup
	oldDial.Go(func() { isOldAddressAlive = verifier.dialNode(ctx, id, change.node.Address) == nil })
	err = verifier.dialNode(ctx, id, change.address)
	oldDial.Wait()
	if err != nil {
		return isOldAddressAlive, err
	}
	if timeout := settings.NodeOfflineTimeout.Get(verifier.getSettings()); isOldAddressAlive && time.Since(change.requestedAt) < timeout {
		return true, fmt.Errorf("this identity still answers at %s; the change takes effect within %s", change.node.Address, timeout)
	}
	err = verifier.replica.proposeCommand(ctx, &controlpb.Command{Operation: &controlpb.Command_ChangeNodeAddress{
		ChangeNodeAddress: &controlpb.ChangeNodeAddress{
			Alias: change.node.Alias, ExpectedVersion: change.node.AddressVersion, Address: change.address, ObservedIp: change.observedIP.String(),
		},
	}})
	return isOldAddressAlive, err
}
