package replication_test

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

const amplifiedWriteCount, amplifiedRowSize = 700, 26_000

// amplifyingMachine makes 18 MB of writes for each entry, to as many keys as the command's own key states.
type amplifyingMachine struct{ mapMachine }

func (amplifyingMachine) Apply(transaction kv.Transaction, entry replication.Entry) (any, error) {
	key, _, _ := bytes.Cut(entry.Command, []byte("="))
	keyCount, err := strconv.Atoi(string(key))
	for index := range amplifiedWriteCount {
		transaction.Set([]byte(strconv.Itoa(index%keyCount)), newAmplifiedRow(index))
	}
	return "", err
}

func newAmplifiedRow(index int) []byte { return bytes.Repeat([]byte{byte(index)}, amplifiedRowSize) }

func TestEntryWithLargeChangesEndsNoChain(t *testing.T) {
	t.Parallel()
	cluster := newEmptyCluster(t, 1, 1, 1)
	cluster.stateMachine = amplifyingMachine{}
	cluster.bootstrapMembers(feature.Latest)
	follower := newChangeFollower(cluster)
	var storedSize int
	follower.fetcher.Store = func(group ids.GroupID, rows []byte) error {
		storedSize += len(rows)
		return follower.storeRows(group, rows)
	}
	for _, keyCount := range []int{2, amplifiedWriteCount} {
		storedSize = 0
		cluster.putAll(strconv.Itoa(keyCount), "")
		if lostGroups := follower.advanceToCut(); len(lostGroups) > 0 {
			t.Fatalf("the changes of the groups %v are lost with %d keys, expected none", lostGroups, keyCount)
		}
		for index := amplifiedWriteCount - keyCount; index < amplifiedWriteCount; index++ {
			if follower.stores[1][strconv.Itoa(index%keyCount)] != string(newAmplifiedRow(index)) {
				t.Fatalf("key %d of %d lacks its last write", index%keyCount, keyCount)
			}
		}
		if limit := 2 * len(follower.stores) * keyCount * amplifiedRowSize; storedSize > limit {
			t.Errorf("%d keys gave %d bytes of changes, expected at most %d", keyCount, storedSize, limit)
		}
	}
}
