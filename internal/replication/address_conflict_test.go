package replication_test

import (
	"os"
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestEmptyMemberWithFormerAddressesRejoins(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	cluster.putAll("key", "value")
	founders := slices.Clone(cluster.members)
	formerAddresses := cluster.config.Members
	cluster.config.Members = slices.Clone(formerAddresses)
	cluster.stop(founders...)
	for index, founder := range founders[:2] {
		moved := cluster.newMember()
		moved.Name = founder.Name
		moved.directory = founder.directory
		cluster.config.Members[index] = moved.Member
	}
	cluster.start(cluster.members[len(founders):]...)

	empty := founders[2]
	testcheck.RequireNoError(t, os.RemoveAll(empty.directory))
	cluster.config.Members = formerAddresses
	cluster.start(empty)
	cluster.waitUntil("both addresses are known", func() bool { return len(empty.host.ListAddressConflicts()) == 2 })
	for _, conflict := range empty.host.ListAddressConflicts() {
		empty.host.ResolveAddressConflict(conflict, conflict.Announced)
	}
	cluster.waitUntilRecovered()
	cluster.expectAllOn(empty, "value")
}
