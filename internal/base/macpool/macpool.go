// Package macpool computes HMAC-SHA256 under one key without preparing that key for each message.
package macpool

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"sync"
)

// Pool is safe for concurrent use.
type Pool struct{ states sync.Pool }

// state has buffers, because the arguments of a hash.Hash escape to the heap.
type state struct {
	mac     hash.Hash
	message []byte
	sum     [sha256.Size]byte
}

// New returns the pool of key.
func New(key [sha256.Size]byte) *Pool {
	return &Pool{states: sync.Pool{New: func() any { return &state{mac: hmac.New(sha256.New, key[:])} }}}
}

// ComputeMAC returns the MAC of what appendMessage appends to its argument, which it must not retain.
func (pool *Pool) ComputeMAC(appendMessage func([]byte) []byte) [sha256.Size]byte {
	borrowed := pool.states.Get().(*state)
	defer pool.states.Put(borrowed)
	borrowed.message = appendMessage(borrowed.message[:0])
	borrowed.mac.Reset()
	borrowed.mac.Write(borrowed.message)
	return [sha256.Size]byte(borrowed.mac.Sum(borrowed.sum[:0]))
}
