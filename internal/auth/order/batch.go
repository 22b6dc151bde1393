package order

import (
	"crypto/subtle"
	"sync"

	"github.com/nimbara/nimbara/internal/coding/sha256batch"
	"github.com/nimbara/nimbara/internal/model/clustertime"
)

// These methods give the results of their single-item equivalents for the items of one
// call, three to four times faster with AVX-512 (journal/repair-speed.md). Each callback
// may be called more than once for an index below count.

// SignOrders calls SignOrder for each order.
func (key *Key) SignOrders(count int, getOrder func(index int) *Order) {
	key.computeMACs(count,
		func(index int, message []byte) []byte { return getOrder(index).appendFields(message) },
		func(index int, mac MAC) { getOrder(index).MAC = mac })
}

// CheckOrders passes the result of CheckOrder for each order to report.
func (key *Key) CheckOrders(
	count int, getOrder func(index int) *Order, action Action, now clustertime.Time, report func(index int, err error),
) {
	key.computeMACs(count,
		func(index int, message []byte) []byte { return getOrder(index).appendFields(message) },
		func(index int, mac MAC) { report(index, getOrder(index).check(mac, action, now)) })
}

// SignReceipts calls SignReceipt for each receipt.
func (key *Key) SignReceipts(count int, getReceipt func(index int) *Receipt) {
	key.computeMACs(count,
		func(index int, message []byte) []byte { return getReceipt(index).appendMessage(message) },
		func(index int, mac MAC) { getReceipt(index).MAC = mac })
}

// VisitInvalidReceipts calls reject for each receipt for which VerifyReceipt is false.
func (key *Key) VisitInvalidReceipts(count int, getReceipt func(index int) *Receipt, reject func(index int)) {
	key.computeMACs(count,
		func(index int, message []byte) []byte { return getReceipt(index).appendMessage(message) },
		func(index int, mac MAC) {
			if subtle.ConstantTimeCompare(mac[:], getReceipt(index).MAC[:]) != 1 {
				reject(index)
			}
		})
}

// messageBuffers avoids an allocation, because the callbacks make a buffer escape.
var messageBuffers = sync.Pool{New: func() any { return new(sha256batch.HMACMessages) }}

// computeMACs passes the MAC of each of count equally long messages to useMAC.
func (key *Key) computeMACs(
	count int, appendMessage func(index int, message []byte) []byte, useMAC func(index int, mac MAC),
) {
	messages := messageBuffers.Get().(*sha256batch.HMACMessages)
	defer messageBuffers.Put(messages)
	if count < sha256batch.MinLaneCount || !sha256batch.IsVectorized() {
		for index := range count {
			useMAC(index, key.computeMAC(appendMessage(index, messages[0][:0])))
		}
		return
	}
	var mac sha256batch.HMAC
	mac.SetKey((*[len(key)]byte)(key))
	for start := 0; start < count; start += sha256batch.LaneCount {
		computeLaneMACs(&mac, messages, start, min(count-start, sha256batch.LaneCount), appendMessage, useMAC)
	}
}

// computeLaneMACs passes the MACs of the laneCount messages from index start to useMAC.
func computeLaneMACs(mac *sha256batch.HMAC, messages *sha256batch.HMACMessages, start, laneCount int,
	appendMessage func(index int, message []byte) []byte, useMAC func(index int, mac MAC),
) {
	messageSize := 0
	for lane := range laneCount {
		messageSize = len(appendMessage(start+lane, messages[lane][:0]))
	}
	mac.ComputeMACs(messages, messageSize)
	for lane := range laneCount {
		useMAC(start+lane, MAC(messages[lane][:]))
	}
}
