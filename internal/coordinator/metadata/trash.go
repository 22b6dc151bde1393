package metadata

import (
	"encoding/binary"
	"fmt"

	"github.com/nimbara/nimbara/internal/replication/kv"
	"github.com/nimbara/nimbara/proto/shardpb"
)

const (
	// trashRowsPerAccount is the number of intervals into which the trash lifetime is divided.
	// Deletions of one interval share a row, which expires with the last of them.
	trashRowsPerAccount = 8
	// trashKeySize is the size of the table byte, an account ID and an expiry time.
	trashKeySize = 1 + 8 + 8
)

// ReadTrash returns, by account, the plaintext bytes of the deleted segments whose pieces are
// expected to still occupy nodes.
func ReadTrash(store kv.Reader) (map[uint64]uint64, error) {
	bytesByAccount := map[uint64]uint64{}
	err := kv.ScanPrefix(store, []byte{tableTrash}, func(key, value []byte) error {
		if len(key) != trashKeySize {
			return fmt.Errorf("trash key %x has %d bytes, expected %d", key, len(key), trashKeySize)
		}
		row, err := decodeRow[shardpb.TrashRow](key, value)
		bytesByAccount[binary.BigEndian.Uint64(key[1:])] += row.GetByteCount()
		return err
	})
	return bytesByAccount, err
}
