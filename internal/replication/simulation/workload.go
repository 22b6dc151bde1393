package simulation

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

// ChecksumWorkload has a few rows, each a checksum over all the commands for its
// key and their times. Any lost, repeated or reordered command changes a row.
type ChecksumWorkload struct{}

// NewStateMachine implements Workload.
func (ChecksumWorkload) NewStateMachine(ids.GroupID) replication.StateMachine {
	return checksumMachine{}
}

// GenerateCommand implements Workload.
func (ChecksumWorkload) GenerateCommand(random *rand.Rand, _ ids.GroupID, _ kv.Reader, _ clustertime.Time) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(random.IntN(8))}, random.Uint64())
}

type checksumMachine struct{}

func (checksumMachine) Load(kv.Reader) error { return nil }

func (checksumMachine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	key := entry.Command[:1]
	previous, _, err := transaction.Get(key)
	input := binary.BigEndian.AppendUint64(append(previous, entry.Command...), uint64(entry.Time))
	transaction.Set(key, binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(input)))
	return nil, err
}
