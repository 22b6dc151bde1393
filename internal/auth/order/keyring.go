package order

import (
	"encoding/binary"
	"sync"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// The cache holds up to 262,144 keys, above ten times a 20,000-node fleet. A
	// full partition is cleared, because customers choose the node and the key
	// version of the receipts that they submit.
	cachePartitionCount = 256
	maxKeysPerPartition = 1024
)

// RootKey is the secret from which every node's Key is derived. Coordinators and
// workers hold it.
type RootKey [32]byte

// DeriveRootKey returns the order root key of the cluster with masterKey.
func DeriveRootKey(masterKey [32]byte) RootKey {
	return masterkey.DeriveSubkey(masterKey, masterkey.OrderRootKey)
}

// Keyring signs orders for, and verifies receipts of, any node. It is safe for
// concurrent use and does not allocate once a key is cached.
type Keyring struct {
	root       RootKey
	partitions [cachePartitionCount]cachePartition
}

type cachePartition struct {
	mutex sync.RWMutex
	keys  map[keyName]Key
}

// keyName is a node ID followed by a big-endian key version.
type keyName [len(ids.NodeID{}) + 2]byte

// NewKeyring returns a keyring with an empty cache.
func NewKeyring(root RootKey) *Keyring { return &Keyring{root: root} }

// GetRootKey returns the key that NewKeyring received.
func (keyring *Keyring) GetRootKey() RootKey { return keyring.root }

// GetKey returns the key of node at version.
func (keyring *Keyring) GetKey(node ids.NodeID, version uint16) Key {
	var name keyName
	copy(name[:], node[:])
	binary.BigEndian.PutUint16(name[len(node):], version)

	partition := &keyring.partitions[node[0]]
	partition.mutex.RLock()
	key, found := partition.keys[name]
	partition.mutex.RUnlock()
	if found {
		return key
	}

	key = (*Key)(&keyring.root).computeHMAC(name[:])
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if partition.keys == nil || len(partition.keys) >= maxKeysPerPartition {
		partition.keys = make(map[keyName]Key)
	}
	partition.keys[name] = key
	return key
}

// SignOrder sets order.MAC under the key of node at order.KeyVersion.
func (keyring *Keyring) SignOrder(node ids.NodeID, order *Order) {
	key := keyring.GetKey(node, order.KeyVersion)
	key.SignOrder(order)
}

// VerifyReceipt reports whether receipt.Node signed receipt at
// receipt.KeyVersion. The caller compares the fields with the segment record and
// decides whether that key version is still accepted.
func (keyring *Keyring) VerifyReceipt(receipt *Receipt) bool {
	key := keyring.GetKey(receipt.Node, receipt.KeyVersion)
	return key.VerifyReceipt(receipt)
}
