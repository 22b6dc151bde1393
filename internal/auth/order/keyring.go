package order

import (
	"crypto/rand"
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

// RootKeys is an immutable set of accepted root keys.
type RootKeys map[Generation]RootKey

// DeriveRootKey returns the first order root key of the cluster with masterKey.
func DeriveRootKey(masterKey [32]byte) RootKey {
	return masterkey.DeriveSubkey(masterKey, masterkey.OrderRootKey)
}

// Keyring signs orders for, and verifies receipts of, any node. It is safe for
// concurrent use and does not allocate once a key is cached.
type Keyring struct {
	getRoots func() RootKeys
	// unknownRoot is random. It replaces a generation that is not accepted, so no MAC matches.
	unknownRoot RootKey
	partitions  [cachePartitionCount]cachePartition
}

type cachePartition struct {
	mutex sync.RWMutex
	keys  map[keyName]cachedKey
}

// cachedKey includes its root, because a generation recurs with another one after a restore.
type cachedKey struct {
	root RootKey
	key  Key
}

// keyName is a node ID followed by a big-endian key version.
type keyName [len(ids.NodeID{}) + 2]byte

// NewKeyring returns a keyring whose only generation, 0, has root.
func NewKeyring(root RootKey) *Keyring {
	roots := RootKeys{0: root}
	return NewRotatingKeyring(func() RootKeys { return roots })
}

// NewRotatingKeyring returns a keyring that calls getRoots, concurrently, for each key.
func NewRotatingKeyring(getRoots func() RootKeys) *Keyring {
	keyring := &Keyring{getRoots: getRoots}
	_, _ = rand.Read(keyring.unknownRoot[:]) // crypto/rand.Read never returns an error.
	return keyring
}

// GetRootKeys returns the root keys that are accepted now.
func (keyring *Keyring) GetRootKeys() RootKeys { return keyring.getRoots() }

// GetKey returns the key of node at version.
func (keyring *Keyring) GetKey(node ids.NodeID, version uint16) Key {
	var name keyName
	copy(name[:], node[:])
	binary.BigEndian.PutUint16(name[len(node):], version)

	root, isAccepted := keyring.getRoots()[GetGeneration(version)]
	if !isAccepted {
		root = keyring.unknownRoot
	}
	partition := &keyring.partitions[node[0]]
	partition.mutex.RLock()
	cached, found := partition.keys[name]
	partition.mutex.RUnlock()
	if found && cached.root == root {
		return cached.key
	}

	key := (*Key)(&root).computeHMAC(name[:])
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if partition.keys == nil || len(partition.keys) >= maxKeysPerPartition {
		partition.keys = make(map[keyName]cachedKey)
	}
	partition.keys[name] = cachedKey{root, key}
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
