// Package ids defines the identifiers and the coding constants that every
// Nimbara program shares.
package ids

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/nimbara/nimbara/internal/model/clustertime"
)

const (
	// RequiredPieces is the number of pieces that rebuild a segment.
	RequiredPieces = 29
	// MinimumCommitPieces is the number of confirmed pieces below which an
	// upload is refused.
	MinimumCommitPieces = 35
	// TotalPieces is the number of pieces, and of slots, in a segment.
	TotalPieces = 80
	// MaxSegmentSize is the largest plaintext size of a segment in bytes.
	MaxSegmentSize = 64 << 20
)

type (
	// NodeID is the Ed25519 public key of a storage node.
	NodeID [32]byte
	// NodeAlias is the small integer that represents a NodeID in segment
	// records. Aliases start at 1 and are never reused; 0 means no node.
	NodeAlias uint32
	// SegmentID is the shard (2 bytes), the shard's time in milliseconds
	// (6 bytes) and 8 random bytes. The time prefix keeps inserts into the
	// metadata store nearly sequential.
	SegmentID [16]byte
	// PieceNumber is the index of a piece in its segment, below TotalPieces.
	PieceNumber uint8
	// ShardID is the index of a metadata shard, starting at 0.
	ShardID uint16
	// GroupID identifies a Raft group: ControlGroup or ShardID.Group.
	GroupID uint32
	// AccountID identifies a customer account. IDs start at 1.
	AccountID uint64
	// BucketID identifies one incarnation of a bucket name. IDs start at 1
	// and are never reused.
	BucketID uint64
	// Hash is a Merkle tree hash.
	Hash [32]byte
)

// ControlGroup is the Raft group that holds nodes, accounts and settings.
const ControlGroup GroupID = 0

// PieceID identifies one piece of one segment.
type PieceID struct {
	Segment SegmentID
	Number  PieceNumber
}

// Group returns the Raft group that replicates the shard.
func (shard ShardID) Group() GroupID { return GroupID(shard) + 1 }

// GetCreationMilliseconds returns the shard time of NewSegmentID, in milliseconds.
func (id SegmentID) GetCreationMilliseconds() int64 {
	return int64(binary.BigEndian.Uint64(id[:]) & (1<<48 - 1))
}

// Shard returns the shard that group replicates. group must not be ControlGroup.
func (group GroupID) Shard() ShardID { return ShardID(group - 1) }

func (group GroupID) String() string {
	if group == ControlGroup {
		return "control"
	}
	return fmt.Sprintf("shard-%d", group.Shard())
}

// LocateShard returns the shard that stores key of bucket. The mapping is part
// of the stored format.
func LocateShard(bucket BucketID, key string, shardCount int) ShardID {
	var buffer [256]byte
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(buffer[:0], uint64(bucket)), key...))
	return ShardID(binary.BigEndian.Uint64(digest[:]) % uint64(shardCount))
}

// NewSegmentID returns a random segment ID in shard, created at shard time now.
func NewSegmentID(shard ShardID, now clustertime.Time) SegmentID {
	var id SegmentID
	binary.BigEndian.PutUint64(id[:], uint64(shard)<<48|uint64(now.Milliseconds())&(1<<48-1))
	_, _ = rand.Read(id[8:]) // crypto/rand.Read never returns an error.
	return id
}

// Shard returns the shard that stores the segment's record.
func (id SegmentID) Shard() ShardID { return ShardID(binary.BigEndian.Uint16(id[:])) }

func (id SegmentID) String() string { return hex.EncodeToString(id[:]) }
func (id NodeID) String() string    { return hex.EncodeToString(id[:]) }
func (hash Hash) String() string    { return hex.EncodeToString(hash[:]) }
func (id PieceID) String() string   { return fmt.Sprintf("%s/%d", id.Segment, id.Number) }

// MarshalText encodes the ID as hexadecimal.
func (id NodeID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// MarshalText encodes the ID as hexadecimal.
func (id SegmentID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (id *NodeID) UnmarshalText(text []byte) error { return decodeHex("node ID", id[:], text) }

// UnmarshalText decodes 32 hexadecimal digits.
func (id *SegmentID) UnmarshalText(text []byte) error { return decodeHex("segment ID", id[:], text) }

// NodeIDFromBytes converts a wire field to a NodeID.
func NodeIDFromBytes(field []byte) (id NodeID, err error) {
	err = copyExact("node ID", id[:], field)
	return id, err
}

// SegmentIDFromBytes converts a wire field to a SegmentID.
func SegmentIDFromBytes(field []byte) (id SegmentID, err error) {
	err = copyExact("segment ID", id[:], field)
	return id, err
}

// HashFromBytes converts a wire field to a Hash.
func HashFromBytes(field []byte) (hash Hash, err error) {
	err = copyExact("hash", hash[:], field)
	return hash, err
}

func copyExact(name string, destination, source []byte) error {
	if len(source) != len(destination) {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(source), len(destination))
	}
	copy(destination, source)
	return nil
}

func decodeHex(name string, destination, text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("parse %s %q: %w", name, text, err)
	}
	return copyExact(name, destination, decoded)
}
