package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// MaxHMACMessageSize is the longest message whose padded form has two blocks.
const MaxHMACMessageSize = maxShortMessageSize

// The bytes with which RFC 2104 masks the key.
const (
	innerPad = 0x36
	outerPad = 0x5c
)

// HMAC computes HMAC-SHA-256 (RFC 2104) of many short messages, under one key or one key
// per lane. It hashes the two key blocks once instead of once per message.
type HMAC struct {
	inner, outer laneState
}

// HMACMessages holds one message at the start of each lane, and room for its padding.
type HMACMessages [LaneCount][2 * blockSize]byte

// IsVectorized reports whether this processor has the kernel that HMAC requires.
func IsVectorized() bool { return hasKernel }

// HMACKey is the hash states after the two key blocks.
type HMACKey struct {
	inner, outer [8]uint32
}

// NewHMACKey panics unless IsVectorized.
func NewHMACKey(key *[sha256.Size]byte) (prepared HMACKey) {
	var blocks [2][blockSize]byte
	for half, pad := range [...]byte{innerPad, outerPad} {
		copy(blocks[half][:], key[:])
		for index := range blocks[half] {
			blocks[half][index] ^= pad
		}
	}
	var pointers [LaneCount]*byte
	for lane := range pointers {
		pointers[lane] = &blocks[lane%2][0]
	}
	state := initialState
	compressBlocks(&state, &pointers, 1, len(blocks))
	for word := range state {
		prepared.inner[word] = state[word][0]
		prepared.outer[word] = state[word][1]
	}
	return prepared
}

// SetKey gives all lanes the same key. It panics unless IsVectorized.
func (mac *HMAC) SetKey(key *[sha256.Size]byte) {
	prepared := NewHMACKey(key)
	for lane := range LaneCount {
		mac.SetLaneKey(lane, &prepared)
	}
}

// SetLaneKey sets the key of one lane.
func (mac *HMAC) SetLaneKey(lane int, key *HMACKey) {
	for word := range key.inner {
		mac.inner[word][lane] = key.inner[word]
		mac.outer[word][lane] = key.outer[word]
	}
}

// ComputeMACs replaces the first messageSize bytes of every lane with their MAC, which has
// sha256.Size bytes. The other bytes become unspecified.
func (mac *HMAC) ComputeMACs(messages *HMACMessages, messageSize int) {
	if messageSize < 0 || messageSize > MaxHMACMessageSize {
		panic(fmt.Sprintf("sha256batch: messageSize is %d, expected 0 to %d", messageSize, MaxHMACMessageSize))
	}
	hashAfterKeyBlock(mac.inner, messages, messageSize)
	hashAfterKeyBlock(mac.outer, messages, sha256.Size)
}

// hashAfterKeyBlock continues state, which has absorbed one block, with messageSize
// bytes of each lane, and writes the digests over them.
func hashAfterKeyBlock(state laneState, messages *HMACMessages, messageSize int) {
	blockCount := countPaddedBlocks(messageSize)
	var pointers [LaneCount]*byte
	for lane := range messages {
		padding := messages[lane][messageSize : blockCount*blockSize]
		clear(padding)
		padding[0] = 0x80
		binary.BigEndian.PutUint64(padding[len(padding)-lengthSize:], 8*uint64(blockSize+messageSize))
		pointers[lane] = &messages[lane][0]
	}
	compressBlocks(&state, &pointers, blockCount, LaneCount)
	for lane := range messages {
		state.storeDigest((*[sha256.Size]byte)(messages[lane][:]), lane)
	}
}
