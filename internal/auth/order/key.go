package order

import (
	"crypto/sha256"
	"crypto/subtle"

	"github.com/nimbara/nimbara/internal/model/clustertime"
)

// Key is the secret of one node at one key version. A node receives it from a
// coordinator. Its methods for one order or receipt do not allocate.
type Key [32]byte

// SignOrder sets order.MAC.
func (key *Key) SignOrder(order *Order) { order.MAC = key.computeOrderMAC(order) }

// CheckOrder returns nil if order is authentic, authorizes action and is
// unexpired at control time now. Otherwise it returns ErrInvalid or ErrExpired.
// key must be the key of order.KeyVersion.
func (key *Key) CheckOrder(order *Order, action Action, now clustertime.Time) error {
	return order.check(key.computeOrderMAC(order), action, now)
}

func (order *Order) check(expected MAC, action Action, now clustertime.Time) error {
	if subtle.ConstantTimeCompare(expected[:], order.MAC[:]) != 1 || order.Action != action {
		return ErrInvalid
	}
	if now > order.Expiry {
		return ErrExpired
	}
	return nil
}

// SignReceipt sets receipt.MAC.
func (key *Key) SignReceipt(receipt *Receipt) { receipt.MAC = key.computeReceiptMAC(receipt) }

// VerifyReceipt reports whether receipt.MAC is correct.
func (key *Key) VerifyReceipt(receipt *Receipt) bool {
	expected := key.computeReceiptMAC(receipt)
	return subtle.ConstantTimeCompare(expected[:], receipt.MAC[:]) == 1
}

func (key *Key) computeOrderMAC(order *Order) MAC {
	var buffer [orderFieldsSize]byte
	return key.computeMAC(order.appendFields(buffer[:0]))
}

func (key *Key) computeReceiptMAC(receipt *Receipt) MAC {
	var buffer [1 + receiptFieldsSize]byte
	return key.computeMAC(receipt.appendMessage(buffer[:0]))
}

func (key *Key) computeMAC(message []byte) MAC {
	digest := key.computeHMAC(message)
	return MAC(digest[:MACSize])
}

var innerPad, outerPad = fillBlock(0x36), fillBlock(0x5c)

func fillBlock(value byte) (block [sha256.BlockSize]byte) {
	for index := range block {
		block[index] = value
	}
	return block
}

// computeHMAC returns HMAC-SHA-256 (RFC 2104) of message. crypto/hmac keeps
// mutable state on the heap, which would need a lock or a pool per node; the
// tests use it as the reference.
func (key *Key) computeHMAC(message []byte) [sha256.Size]byte {
	var buffer [sha256.BlockSize + 1 + receiptFieldsSize]byte
	block := buffer[:sha256.BlockSize]

	copy(block, innerPad[:])
	subtle.XORBytes(block, innerPad[:], key[:])
	inner := sha256.Sum256(append(block, message...))

	copy(block, outerPad[:])
	subtle.XORBytes(block, outerPad[:], key[:])
	return sha256.Sum256(append(block, inner[:]...))
}
