package controlapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/nimbara/nimbara/internal/coordinator/control/liveness"
	"github.com/nimbara/nimbara/internal/model/fleet"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/rpc/dialback"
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

// addressVerifier dials back nodes that join or change their address. It records the
// IP address that answered, so that no other process resolves a node's host name.
type addressVerifier struct {
	replica   *replica
	dial      dialback.Func
	resolver  dialback.Resolver
	joinSlots chan struct{}
	queue     chan *addressChange

	// mutex guards changes and the mutable fields of its elements.
	mutex   sync.Mutex
	changes map[ids.NodeAlias]*addressChange
}

// addressChange is a node's request for a location that differs from its record, or
// the periodic resolution of its host name.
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

func newAddressVerifier(replica *replica, dial dialback.Func, resolver dialback.Resolver) *addressVerifier {
	return &addressVerifier{
		replica: replica, dial: dial, resolver: resolver, changes: map[ids.NodeAlias]*addressChange{},
		joinSlots: make(chan struct{}, maxConcurrentJoins), queue: make(chan *addressChange, changeQueueLength),
	}
}

func (verifier *addressVerifier) getSettings() settings.Values {
	view, _ := verifier.replica.state.GetView()
	return view.Settings
}

func (verifier *addressVerifier) resolveAddress(ctx context.Context, address string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	return dialback.Resolve(ctx, verifier.resolver, address)
}

// dialNode returns the first of candidates at which the key id answers.
func (verifier *addressVerifier) dialNode(ctx context.Context, id ids.NodeID, candidates ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	return dialback.SelectReachable(
		ctx, verifier.dial, id, candidates, settings.NodeAllowPrivateAddresses.Get(verifier.getSettings()),
	)
}

// encodeAdvertisedAddress returns the value of NodeRecord.AdvertisedAddress.
func encodeAdvertisedAddress(advertised, verified string) string {
	if advertised == verified {
		return ""
	}
	return advertised
}

// verifyJoin returns the IP:PORT of address at which the node answers, or an error that
// wraps errDialBackFailed.
func (verifier *addressVerifier) verifyJoin(
	ctx context.Context, id ids.NodeID, address string,
) (verified string, err error) {
	select {
	case verifier.joinSlots <- struct{}{}:
		defer func() { <-verifier.joinSlots }()
	default:
		return "", fmt.Errorf("%d dial-backs are in progress: %w", maxConcurrentJoins, rpcerror.ErrUnavailable)
	}
	candidates, err := verifier.resolveAddress(ctx, address)
	if err == nil {
		verified, err = verifier.dialNode(ctx, id, candidates...)
	}
	if err != nil {
		return "", fmt.Errorf("%w: %s", errDialBackFailed, err.Error())
	}
	return verified, nil
}

func hasAdvertisedAddress(node *controlpb.NodeRecord, address string) bool {
	return address == cmp.Or(node.AdvertisedAddress, node.Address)
}

func hasLocation(node *controlpb.NodeRecord, address string, observedIP netip.Addr) bool {
	recordedIP, err := netip.ParseAddr(node.ObservedIp)
	return err == nil && hasAdvertisedAddress(node, address) &&
		fleet.GetSubnet(observedIP) == fleet.GetSubnet(recordedIP)
}

// checkLocation returns nil if the record of node has address and the subnet of
// observedIP. Otherwise it schedules the change and returns why it has not been made.
// A recorded host name is resolved again once per offline timeout.
// isReachable reports whether clients find the node at its recorded address.
func (verifier *addressVerifier) checkLocation(
	node *controlpb.NodeRecord, address string, observedIP netip.Addr,
) (isReachable bool, err error) {
	isAddressRecorded := hasAdvertisedAddress(node, address)
	isLocationRecorded := hasLocation(node, address, observedIP)
	if isLocationRecorded && !dialback.HasHostName(address) {
		return true, nil
	}
	if err := dialback.CheckSyntax(address); err != nil {
		return false, err
	}
	verifier.mutex.Lock()
	defer verifier.mutex.Unlock()
	values := verifier.getSettings()
	alias := ids.NodeAlias(node.Alias)
	change := verifier.changes[alias]
	// A node has at most one attempt queued, and one per heartbeat interval.
	attemptInterval := liveness.GetHeartbeatInterval(values) / 2
	if isLocationRecorded {
		attemptInterval = settings.NodeOfflineTimeout.Get(values)
	}
	canAttempt := change == nil || (!change.isQueued && time.Since(change.attemptedAt) >= attemptInterval)
	isRepeated := change != nil && change.address == address && change.observedIP == observedIP &&
		change.node.AddressVersion == node.AddressVersion && time.Since(change.attemptedAt) < 2*settings.NodeOfflineTimeout.Get(values)
	switch {
	case isRepeated:
	case !canAttempt && isLocationRecorded:
		return true, nil
	case !canAttempt:
		return isAddressRecorded, errVerificationPending
	default:
		change = &addressChange{
			node:        node,
			address:     address,
			observedIP:  observedIP,
			requestedAt: time.Now(),
			err:         errVerificationPending,
		}
		verifier.changes[alias] = change
	}
	if canAttempt {
		select {
		case verifier.queue <- change:
			change.isQueued = true
			change.attemptedAt = time.Now()
		default:
		}
	}
	switch {
	case !isAddressRecorded:
		return change.isOldAddressAlive, change.err
	case isLocationRecorded && !errors.Is(change.err, errVerificationPending):
		return true, change.err
	default:
		return true, nil
	}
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
					change.isQueued = false
					change.isOldAddressAlive = isOldAddressAlive
					change.err = err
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
func (verifier *addressVerifier) attemptChange(
	ctx context.Context, change *addressChange,
) (isOldAddressAlive bool, err error) {
	id := ids.NodeID(change.node.Id)
	candidates, err := verifier.resolveAddress(ctx, change.address)
	isLocationRecorded := hasLocation(change.node, change.address, change.observedIP)
	// A host name may still list the address that has failed, beside one that works.
	needsAlternative := len(candidates) > 1 &&
		verifier.replica.state.GetNode(ids.NodeAlias(change.node.Alias)).GetProfile().GetUnreachable()
	if isLocationRecorded && (err != nil || slices.Contains(candidates, change.node.Address) && !needsAlternative) {
		return true, err
	}
	var oldDial sync.WaitGroup
	oldDial.Go(func() {
		_, err := verifier.dialNode(ctx, id, change.node.Address)
		isOldAddressAlive = err == nil
	})
	var verified string
	if err == nil {
		verified, err = verifier.dialNode(ctx, id, candidates...)
	}
	oldDial.Wait()
	if err != nil || isLocationRecorded && verified == change.node.Address {
		return isOldAddressAlive, err
	}
	timeout := settings.NodeOfflineTimeout.Get(verifier.getSettings())
	if isOldAddressAlive && time.Since(change.requestedAt) < timeout {
		return true, fmt.Errorf("this identity still answers at %s; the change takes effect within %s",
			change.node.Address, timeout)
	}
	err = verifier.replica.proposeCommand(ctx, &controlpb.Command{Operation: &controlpb.Command_ChangeNodeAddress{
		ChangeNodeAddress: &controlpb.ChangeNodeAddress{
			Alias:             change.node.Alias,
			ExpectedVersion:   change.node.AddressVersion,
			ObservedIp:        change.observedIP.String(),
			Address:           verified,
			AdvertisedAddress: encodeAdvertisedAddress(change.address, verified),
		},
	}})
	return isOldAddressAlive, err
}
