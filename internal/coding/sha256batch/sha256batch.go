// Package sha256batch computes the SHA-256 digests of several equally long messages at
// once. With AVX-512 each message occupies one lane of the vector registers. Without it, the
// SHA instructions hash two lanes at a time.
package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	// LaneCount is the largest number of messages in one call.
	LaneCount = 16
	// MinLaneCount is the number of messages below which crypto/sha256 is used: the
	// vector kernel costs the same for any count.
	MinLaneCount = 8

	blockSize  = sha256.BlockSize
	lengthSize = 8
	// maxShortMessageSize is the longest message whose padded form has two blocks.
	maxShortMessageSize = 2*blockSize - 1 - lengthSize
)

// laneState holds each word of the hash state for all lanes.
type laneState [8][LaneCount]uint32

var initialState = func() (state laneState) {
	for index, word := range [...]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19} {
		for lane := range LaneCount {
			state[index][lane] = word
		}
	}
	return state
}()

// AppendDigests appends, for each of the 1 to LaneCount bodies, the digest of its prefix
// followed by the body. prefixes is the concatenation of equally long prefixes. A digest
// may overwrite its own body or an earlier one.
func AppendDigests(digests, prefixes []byte, bodies [][]byte) []byte {
	if len(bodies) < 1 || len(bodies) > LaneCount || len(prefixes)%len(bodies) != 0 {
		panic(
			fmt.Sprintf("sha256batch: %d bodies with %d prefix bytes, expected 1 to %d with equal prefixes",
				len(bodies), len(prefixes), LaneCount),
		)
	}
	prefixSize := len(prefixes) / len(bodies)
	isVectorized := hasKernel && len(bodies) >= MinLaneCount && prefixSize < blockSize
	for _, body := range bodies {
		isVectorized = isVectorized && len(body) == len(bodies[0])
	}
	if isVectorized && prefixSize+len(bodies[0]) <= maxShortMessageSize {
		return appendShortDigests(digests, prefixes, prefixSize, bodies)
	}
	if isVectorized {
		return appendLaneDigests(digests, prefixes, prefixSize, bodies)
	}
	digest := sha256.New()
	for index, body := range bodies {
		digest.Reset()
		digest.Write(prefixes[index*prefixSize:][:prefixSize])
		digest.Write(body)
		digests = digest.Sum(digests)
	}
	return digests
}

// appendShortDigests copies whole messages, and calls the kernel once.
func appendShortDigests(digests, prefixes []byte, prefixSize int, bodies [][]byte) []byte {
	messageSize := prefixSize + len(bodies[0])
	blockCount := countPaddedBlocks(messageSize)
	var messages [LaneCount][2 * blockSize]byte
	var pointers [LaneCount]*byte
	for lane := range messages {
		pointers[lane] = &messages[lane][0]
	}
	for lane, body := range bodies {
		message := &messages[lane]
		copy(message[:], prefixes[lane*prefixSize:][:prefixSize])
		copy(message[prefixSize:], body)
		message[messageSize] = 0x80
		binary.BigEndian.PutUint64(message[blockCount*blockSize-lengthSize:], 8*uint64(messageSize))
	}
	state := initialState
	compressBlocks(&state, &pointers, blockCount, len(bodies))
	return state.appendDigests(digests, len(bodies))
}

func countPaddedBlocks(byteCount int) int {
	return (byteCount + 1 + lengthSize + blockSize - 1) / blockSize
}

// appendDigests appends the digests of the first laneCount lanes.
func (state *laneState) appendDigests(digests []byte, laneCount int) []byte {
	start := len(digests)
	digests = slices.Grow(digests, laneCount*sha256.Size)[:start+laneCount*sha256.Size]
	for lane := range min(laneCount, LaneCount) {
		state.storeDigest((*[sha256.Size]byte)(digests[start+lane*sha256.Size:]), lane)
	}
	return digests
}

func (state *laneState) storeDigest(digest *[sha256.Size]byte, lane int) {
	binary.BigEndian.PutUint32(digest[0:], state[0][lane])
	binary.BigEndian.PutUint32(digest[4:], state[1][lane])
	binary.BigEndian.PutUint32(digest[8:], state[2][lane])
	binary.BigEndian.PutUint32(digest[12:], state[3][lane])
	binary.BigEndian.PutUint32(digest[16:], state[4][lane])
	binary.BigEndian.PutUint32(digest[20:], state[5][lane])
	binary.BigEndian.PutUint32(digest[24:], state[6][lane])
	binary.BigEndian.PutUint32(digest[28:], state[7][lane])
}

// appendLaneDigests copies only the first block and the padded end of each message.
func appendLaneDigests(digests, prefixes []byte, prefixSize int, bodies [][]byte) []byte {
	messageSize := prefixSize + len(bodies[0])
	headSize := blockSize - prefixSize
	tailSize := messageSize % blockSize
	middleBlockCount := messageSize/blockSize - 1
	tailBlockCount := countPaddedBlocks(tailSize)

	var heads [LaneCount][blockSize]byte
	var tails [LaneCount][2 * blockSize]byte
	var headPointers, middlePointers, tailPointers [LaneCount]*byte
	for lane := range LaneCount {
		index := min(lane, len(bodies)-1) // Unused lanes repeat the last message.
		body := bodies[index]
		copy(heads[lane][:], prefixes[index*prefixSize:][:prefixSize])
		copy(heads[lane][prefixSize:], body)
		copy(tails[lane][:], body[len(body)-tailSize:])
		tails[lane][tailSize] = 0x80
		binary.BigEndian.PutUint64(tails[lane][tailBlockCount*blockSize-lengthSize:], 8*uint64(messageSize))
		headPointers[lane] = &heads[lane][0]
		tailPointers[lane] = &tails[lane][0]
		if middleBlockCount > 0 {
			middlePointers[lane] = &body[headSize]
		}
	}
	state := initialState
	compressBlocks(&state, &headPointers, 1, len(bodies))
	if middleBlockCount > 0 {
		compressBlocks(&state, &middlePointers, middleBlockCount, len(bodies))
	}
	compressBlocks(&state, &tailPointers, tailBlockCount, len(bodies))
	return state.appendDigests(digests, len(bodies))
}
