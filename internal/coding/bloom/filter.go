// Package bloom implements the seeded Bloom filters of garbage collection. The
// hash function and the bit layout are part of the wire format: a coordinator
// adds pieces, and a storage node tests them.
package bloom

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	// MaxSize is the largest bit array in bytes. It holds 100 million pieces at a
	// false positive rate of 10%, and fits in a 64 MiB message.
	MaxSize = 63 << 20
	// MaxHashCount bounds the work of one lookup.
	MaxHashCount = 32
	minSize      = 8
)

// Filter is a set of pieces with false positives and without false negatives.
// Filters with different seeds have independent false positives.
type Filter struct {
	seed      uint64
	hashCount uint32
	bitArray  []byte
}

// New returns an empty filter sized for pieceCount pieces at falsePositiveRate,
// which must be in (0, 1). Adding more pieces only raises the rate.
func New(seed uint64, pieceCount int, falsePositiveRate float64) *Filter {
	hashCount := math.Round(-math.Log2(falsePositiveRate))
	return &Filter{
		seed:      seed,
		hashCount: uint32(min(max(hashCount, 1), MaxHashCount)),
		bitArray:  make([]byte, ComputeSize(pieceCount, falsePositiveRate)),
	}
}

// ComputeSize returns the size in bytes of the bit array that New allocates.
func ComputeSize(pieceCount int, falsePositiveRate float64) int {
	bitsPerPiece := -math.Log2(falsePositiveRate) / math.Ln2
	return int(min(max(math.Ceil(float64(pieceCount)*bitsPerPiece/8), minSize), MaxSize))
}

// Decode returns the filter with the given wire fields. It retains bitArray.
func Decode(seed uint64, hashCount uint32, bitArray []byte) (*Filter, error) {
	if hashCount < 1 || hashCount > MaxHashCount {
		return nil, fmt.Errorf("filter hash count is %d, expected 1 to %d", hashCount, MaxHashCount)
	}
	if len(bitArray) < 1 || len(bitArray) > MaxSize {
		return nil, fmt.Errorf("filter size is %d bytes, expected 1 to %d", len(bitArray), MaxSize)
	}
	return &Filter{seed: seed, hashCount: hashCount, bitArray: bitArray}, nil
}

// Encode returns the arguments of Decode. bitArray aliases the filter.
func (filter *Filter) Encode() (seed uint64, hashCount uint32, bitArray []byte) {
	return filter.seed, filter.hashCount, filter.bitArray
}

// Add inserts piece. It is not safe for concurrent use.
func (filter *Filter) Add(piece ids.PieceID) {
	filter.AddHashed(HashSegment(filter.seed, piece.Segment), piece.Number)
}

// AddHashed is Add for a segment that was hashed with the filter's seed.
func (filter *Filter) AddHashed(segment SegmentHash, number ids.PieceNumber) {
	hash, step := hashPiece(segment, number)
	bitArray := filter.bitArray
	for range filter.hashCount {
		index, _ := bits.Mul64(hash, uint64(len(bitArray))*8)
		bitArray[index/8] |= 1 << (index % 8)
		hash += step
	}
}

// Contains reports whether piece may have been added.
func (filter *Filter) Contains(piece ids.PieceID) bool {
	hash, step := hashPiece(HashSegment(filter.seed, piece.Segment), piece.Number)
	for range filter.hashCount {
		index, _ := bits.Mul64(hash, uint64(len(filter.bitArray))*8)
		if filter.bitArray[index/8]&(1<<(index%8)) == 0 {
			return false
		}
		hash += step
	}
	return true
}

// SegmentHash is the part of the hash that the pieces of a segment share.
type SegmentHash uint64

// HashSegment returns the hash of id for the filters with seed.
func HashSegment(seed uint64, id ids.SegmentID) SegmentHash {
	// The seed is mixed first, so that similar seeds do not give related filters.
	hash := mixBits(mixBits(seed) ^ binary.BigEndian.Uint64(id[:8]))
	return SegmentHash(mixBits(hash ^ binary.BigEndian.Uint64(id[8:])))
}

// hashPiece returns the two values of double hashing.
func hashPiece(segment SegmentHash, number ids.PieceNumber) (hash, step uint64) {
	hash = mixBits(uint64(segment) ^ uint64(number))
	return hash, mixBits(hash)
}

// mixBits is one step of the SplitMix64 generator.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
