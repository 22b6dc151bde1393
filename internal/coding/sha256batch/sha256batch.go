// Package sha256batch computes the SHA-256 digests of several equally long messages at
// once. With AVX-512 each message occupies one lane of the vector registers. Without it, the
// SHA instructions hash two lanes at a time.
package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

const (
	// LaneCount is the largest number of messages in one call.
	LaneCount = 16
	// MinLaneCount is the number of messages below which crypto/sha256 is used: the
	// vector kernel costs the same for any count.
	MinLaneCount = 8

	blockSize  = sha256.BlockSize
	lengthSize = 8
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
	isVectorized := hasKernel && len(bodies) >= MinLaneCount && prefixSize < blockSize &&
		prefixSize+len(bodies[0]) >= blockSize
	for _, body := range bodies {
		isVectorized = isVectorized && len(body) == len(bodies[0])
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

// appendLaneDigests copies only the first block and the padded end of each message.
func appendLaneDigests(digests, prefixes []byte, prefixSize int, bodies [][]byte) []byte {
	messageSize := prefixSize + len(bodies[0])
	headSize := blockSize - prefixSize
	tailSize := messageSize % blockSize
	middleBlockCount := messageSize/blockSize - 1
	tailBlockCount := (tailSize + 1 + lengthSize + blockSize - 1) / blockSize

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
	for lane := range bodies {
		for index := range state {
			digests = binary.BigEndian.AppendUint32(digests, state[index][lane])
		}
	}
	return digests
}
