package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	pb "github.com/nimbara/nimbara/proto/replicationpb"
)

// A transaction reuses one iterator, whose position and view of the batch must not affect a later Get.
func TestGetSeesEveryEarlierWriteAboveTablesAndMemtables(t *testing.T) {
	state := openTestState(t, vfs.NewMem())
	createReplicas(t, state)
	random := rand.New(rand.NewPCG(1, 2))
	expectedRows := map[string]string{}
	for index := range uint64(60) {
		transaction := state.GetGroup(1).Begin()
		for step := range 200 {
			key := fmt.Sprintf("%02d", random.IntN(2+int(index)))
			switch random.IntN(5) {
			case 0:
				expectedRows[key] = fmt.Sprint(index, step)
				transaction.Set([]byte(key), []byte(expectedRows[key]))
			case 1:
				delete(expectedRows, key)
				transaction.Delete([]byte(key))
			default:
				value, found, err := transaction.Get([]byte(key))
				if expected, exists := expectedRows[key]; err != nil || found != exists || string(value) != expected {
					t.Fatalf("Get(%s) returned %q, %v and %v, expected %q and %v", key, value, found, err, expected, exists)
				}
			}
			if random.IntN(500) == 0 {
				_, err := state.Flush()
				testcheck.RequireNoError(t, err)
			}
		}
		testcheck.RequireNoError(t, transaction.Commit(&pb.AppliedState{Index: index + 2}))
		transaction.Close()
	}
}
