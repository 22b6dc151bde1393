package order

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

var (
	testNode  = ids.NodeID{1, 2, 3}
	testPiece = ids.PieceID{Segment: ids.SegmentID{4, 5, 6}, Number: 79}
)

func newTestKeyring() *Keyring { return NewKeyring(DeriveRootKey([32]byte{9})) }

func newSignedOrder(keyring *Keyring) Order {
	order := Order{
		Action:         ActionPut,
		Piece:          testPiece,
		SizeLimit:      1088,
		Expiry:         1000,
		CommitDeadline: 2000,
		KeyVersion:     3,
	}
	keyring.SignOrder(testNode, &order)
	return order
}

func newSignedReceipt(keyring *Keyring) Receipt {
	receipt := Receipt{
		Node:           testNode,
		Piece:          testPiece,
		Root:           ids.Hash{7},
		Length:         1088,
		ShareSize:      4096,
		CommitDeadline: 2000,
		KeyVersion:     3,
	}
	key := keyring.GetKey(testNode, 3)
	key.SignReceipt(&receipt)
	return receipt
}

func TestComputeHMACMatchesStandardLibrary(t *testing.T) {
	key := Key(sha256.Sum256(nil))
	var message []byte
	for size := range 1 + receiptFieldsSize + 1 {
		reference := hmac.New(sha256.New, key[:])
		reference.Write(message)
		if actual, expected := key.computeHMAC(message), reference.Sum(nil); !bytes.Equal(actual[:], expected) {
			t.Fatalf("computeHMAC of %d bytes returned %x, expected %x", size, actual, expected)
		}
		message = append(message, byte(size))
	}
}

func TestCheckOrderClassifiesRejections(t *testing.T) {
	keyring := newTestKeyring()
	order := newSignedOrder(keyring)
	key := keyring.GetKey(testNode, 3)
	rotatedKey := keyring.GetKey(testNode, 4)
	otherNodeKey := keyring.GetKey(ids.NodeID{1}, 3)
	otherClusterKey := NewKeyring(DeriveRootKey([32]byte{10})).GetKey(testNode, 3)
	for name, testCase := range map[string]struct{ actual, expected error }{
		"at expiry":         {key.CheckOrder(&order, ActionPut, 1000), nil},
		"after expiry":      {key.CheckOrder(&order, ActionPut, 1001), ErrExpired},
		"other action":      {key.CheckOrder(&order, ActionGet, 0), ErrInvalid},
		"other key version": {rotatedKey.CheckOrder(&order, ActionPut, 0), ErrInvalid},
		"other node":        {otherNodeKey.CheckOrder(&order, ActionPut, 0), ErrInvalid},
		"other cluster":     {otherClusterKey.CheckOrder(&order, ActionPut, 0), ErrInvalid},
	} {
		if !errors.Is(testCase.actual, testCase.expected) {
			t.Errorf("%s: CheckOrder returned %v, expected %v", name, testCase.actual, testCase.expected)
		}
	}
}

func TestEveryEncodedBitIsAuthenticated(t *testing.T) {
	keyring := newTestKeyring()
	order, receipt, key := newSignedOrder(keyring), newSignedReceipt(keyring), keyring.GetKey(testNode, 3)
	for name, testCase := range map[string]struct {
		encoded    []byte
		isAccepted func([]byte) bool
	}{
		"order": {order.Append(nil), func(encoded []byte) bool {
			parsed, err := ParseOrder(encoded)
			return err == nil && key.CheckOrder(&parsed, parsed.Action, 0) == nil
		}},
		"receipt": {receipt.Append(nil), func(encoded []byte) bool {
			parsed, err := ParseReceipt(encoded)
			return err == nil && keyring.VerifyReceipt(&parsed)
		}},
	} {
		if !testCase.isAccepted(testCase.encoded) {
			t.Fatalf("unmodified %s was rejected", name)
		}
		for bit := range 8 * len(testCase.encoded) {
			modified := bytes.Clone(testCase.encoded)
			modified[bit/8] ^= 1 << (bit % 8)
			if testCase.isAccepted(modified) {
				t.Errorf("%s with bit %d inverted was accepted", name, bit)
			}
		}
	}
}

func TestKeyringDoesNotAllocate(t *testing.T) {
	keyring := newTestKeyring()
	allocationCount := testing.AllocsPerRun(100, func() {
		newSignedOrder(keyring)
		if receipt := newSignedReceipt(keyring); !keyring.VerifyReceipt(&receipt) {
			t.Error("VerifyReceipt rejected a signed receipt")
		}
	})
	if allocationCount != 0 {
		t.Errorf("signing and verifying allocated %v times, expected 0", allocationCount)
	}
}

func TestKeyCacheIsBounded(t *testing.T) {
	keyring := newTestKeyring()
	expected := keyring.GetKey(testNode, 0)
	for version := range uint16(3 * maxKeysPerPartition) {
		keyring.GetKey(testNode, version)
	}
	if keyCount := len(keyring.partitions[testNode[0]].keys); keyCount > maxKeysPerPartition {
		t.Errorf("partition has %d keys, expected at most %d", keyCount, maxKeysPerPartition)
	}
	if keyring.GetKey(testNode, 0) != expected {
		t.Error("key changed after its eviction")
	}
}

func FuzzParse(f *testing.F) {
	order, receipt := newSignedOrder(newTestKeyring()), newSignedReceipt(newTestKeyring())
	f.Add(order.Append(nil))
	f.Add(receipt.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := ParseOrder(encoded); err == nil && !bytes.Equal(parsed.Append(nil), encoded) {
			t.Errorf("order %x was re-encoded as %x", encoded, parsed.Append(nil))
		}
		if parsed, err := ParseReceipt(encoded); err == nil && !bytes.Equal(parsed.Append(nil), encoded) {
			t.Errorf("receipt %x was re-encoded as %x", encoded, parsed.Append(nil))
		}
	})
}

func BenchmarkSignOrderInFleet(b *testing.B) {
	keyring, order := newTestKeyring(), Order{Action: ActionGet}
	var node ids.NodeID
	for index := 0; b.Loop(); index++ {
		binary.LittleEndian.PutUint32(node[:], uint32(index%20000))
		keyring.SignOrder(node, &order)
	}
}

func BenchmarkVerifyReceipt(b *testing.B) {
	keyring := newTestKeyring()
	receipt := newSignedReceipt(keyring)
	for b.Loop() {
		keyring.VerifyReceipt(&receipt)
	}
}
