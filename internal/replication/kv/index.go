package kv

import "github.com/nimbara/nimbara/internal/model/ids"

// Index selects the rows of all shards that a coordinator also stores in one common order, so that
// one seek replaces one per shard. It is derived from the rows, and is not replicated.
//
// No indexed key may be a proper prefix of another one, or of the upper bound of an iterator.
type Index struct {
	// Format identifies Tables and AppendValue. A stored index of another format is rebuilt.
	Format string
	// Tables has the first bytes of the indexed keys.
	Tables []byte
	// AppendValue appends the part of value that the readers of the index need. It accepts malformed rows.
	AppendValue func(buffer, key, value []byte) []byte
}

// ShardsReader is a consistent view of several shards.
type ShardsReader interface {
	// NewIterator is that of Reader for the union of the shards' rows. The bounds lie in one table of the
	// Index. A key occurs once for each shard that has it. A value is the row's, or that of Index.AppendValue.
	NewIterator(lower, upper []byte) (Iterator, error)
	// GetShard returns nil if the view does not include shard.
	GetShard(shard ids.ShardID) Reader
}
