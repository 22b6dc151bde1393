package gateway

import (
	"sync"

	"github.com/nimbara/nimbara/internal/base/fairshare"
)

// connectionsPerKeyListing of the connection limit permit one reserved listing of keys.
const connectionsPerKeyListing = 16

// keyCallSlot admits one call at a time. Only the holder of accessKey can occupy it.
type keyCallSlot struct {
	accessKey string
	operation string
	// isSelfRevocation gives the owner of a leaked key a slot that the thief can use only to revoke that key.
	isSelfRevocation bool
}

// keyCallReservations admits the calls that revoke a leaked key, which may hold its account's whole share of the
// connections and the permits. The limit of keys bounds the slots of an account, and a revocation holds its slot
// only until a coordinator has answered.
type keyCallReservations struct {
	// occupiedSlots is a set of keyCallSlot.
	occupiedSlots sync.Map
	// listings also bounds the listings of keys, whose large response a client can leave unread.
	listings *fairshare.Semaphore
}

func newKeyCallReservations(maxConnections int) *keyCallReservations {
	return &keyCallReservations{listings: fairshare.NewSemaphore(int64(max(1, maxConnections/connectionsPerKeyListing)))}
}

// tryReserveKeyCall reports whether the request holds a keyCallSlot until its response is complete.
func (request *request) tryReserveKeyCall() (isReserved bool) {
	operation := request.route.operation
	if operation != operationRevokeKey && operation != operationListKeys {
		return false
	}
	slot := keyCallSlot{accessKey: request.account.Access, operation: operation}
	if operation == operationRevokeKey {
		target, err := request.parseRevocation()
		slot.isSelfRevocation = err == nil && target.AccessKey == slot.accessKey
	}
	reservations := request.filter.keyCalls
	if _, isOccupied := reservations.occupiedSlots.LoadOrStore(slot, nil); isOccupied {
		return false
	}
	request.addCleanup(func() { reservations.occupiedSlots.Delete(slot) })
	return operation == operationRevokeKey || request.tryReserve(reservations.listings, 1)
}
