package sha256batch

import (
	"crypto/sha256"
	"crypto/subtle"
)

// SetLaneKeys gives each lane its own key. It panics unless IsVectorized.
func (mac *HMAC) SetLaneKeys(keys *[LaneCount][sha256.Size]byte) {
	mac.inner, mac.outer = hashKeyBlocks(keys, 0x36), hashKeyBlocks(keys, 0x5c)
}

func hashKeyBlocks(keys *[LaneCount][sha256.Size]byte, pad byte) laneState {
	var padBlock [blockSize]byte
	for index := range padBlock {
		padBlock[index] = pad
	}
	var blocks [LaneCount][blockSize]byte
	var pointers [LaneCount]*byte
	for lane := range blocks {
		blocks[lane], pointers[lane] = padBlock, &blocks[lane][0]
		subtle.XORBytes(blocks[lane][:], padBlock[:], keys[lane][:])
	}
	state := initialState
	compressBlocks(&state, &pointers, 1)
	return state
}
