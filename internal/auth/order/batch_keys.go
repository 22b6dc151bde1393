package order

import (
	"crypto/subtle"

	"github.com/nimbara/nimbara/internal/coding/sha256batch"
)

// PreparedKey is a Key with the part of each MAC that does not depend on the message.
type PreparedKey struct {
	// hashed is zero unless sha256batch.IsVectorized.
	hashed sha256batch.HMACKey
	key    Key
}

// PrepareKey costs about as much as two MACs.
func PrepareKey(key Key) PreparedKey {
	prepared := PreparedKey{key: key}
	if sha256batch.IsVectorized() {
		prepared.hashed = sha256batch.NewHMACKey((*[len(key)]byte)(&key))
	}
	return prepared
}

// Keys has one key per item, such as those of the holders of a segment. Its methods give
// the results of the methods of Key, several times faster with AVX-512. A callback's result
// is read before the next call, so it may reuse one value.
type Keys []*PreparedKey

// AppendOrderMACs appends the MAC that SignOrder gives each order under its key.
func (keys Keys) AppendOrderMACs(macs []byte, getOrder func(index int) *Order) []byte {
	keys.computeMACs(
		func(index int, message []byte) []byte { return getOrder(index).appendFields(message) },
		func(_ int, mac MAC) { macs = append(macs, mac[:]...) })
	return macs
}

// VisitValidReceipts calls accept for each receipt for which VerifyReceipt is true under its
// key. It ignores the MAC in a receipt, and takes that from macs, which has MACSize bytes per key.
func (keys Keys) VisitValidReceipts(macs []byte, getReceipt func(index int) *Receipt, accept func(index int)) {
	keys.computeMACs(
		func(index int, message []byte) []byte { return getReceipt(index).appendMessage(message) },
		func(index int, mac MAC) {
			if subtle.ConstantTimeCompare(mac[:], macs[index*MACSize:][:MACSize]) == 1 {
				accept(index)
			}
		})
}

// computeMACs passes the MAC of one message per key to useMAC, in order. The messages
// must be equally long.
func (keys Keys) computeMACs(appendMessage func(index int, message []byte) []byte, useMAC func(index int, mac MAC)) {
	messages := messageBuffers.Get().(*sha256batch.HMACMessages)
	defer messageBuffers.Put(messages)
	if !sha256batch.IsVectorized() {
		for index, prepared := range keys {
			useMAC(index, prepared.key.computeMAC(appendMessage(index, messages[0][:0])))
		}
		return
	}
	var mac sha256batch.HMAC
	var laneKeys [sha256batch.LaneCount]sha256batch.HMACKey
	for start := 0; start < len(keys); start += sha256batch.LaneCount {
		laneCount := min(len(keys)-start, sha256batch.LaneCount)
		// This loop is separate, so that the processor overlaps its cache misses.
		for lane := range laneCount {
			laneKeys[lane] = keys[start+lane].hashed
		}
		for lane := range laneCount {
			mac.SetLaneKey(lane, &laneKeys[lane])
		}
		computeLaneMACs(&mac, messages, start, laneCount, appendMessage, useMAC)
	}
}
