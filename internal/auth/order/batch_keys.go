package order

import (
	"crypto/subtle"

	"github.com/nimbara/nimbara/internal/coding/sha256batch"
)

// Keys has one key per item, such as those of the holders of a segment. Its methods give
// the results of the methods of Key, about twice as fast with AVX-512. A callback's result
// is read before the next call, so it may reuse one value.
type Keys []Key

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
	start := 0
	for sha256batch.IsVectorized() && len(keys)-start >= sha256batch.MinLaneCount {
		var laneKeys [sha256batch.LaneCount][len(Key{})]byte
		laneCount := min(len(keys)-start, sha256batch.LaneCount)
		for lane := range laneCount {
			laneKeys[lane] = keys[start+lane]
		}
		var mac sha256batch.HMAC
		mac.SetLaneKeys(&laneKeys)
		computeLaneMACs(&mac, messages, start, laneCount, appendMessage, useMAC)
		start += laneCount
	}
	for index := start; index < len(keys); index++ {
		useMAC(index, keys[index].computeMAC(appendMessage(index, messages[0][:0])))
	}
}
