package replication_test

import (
	"os"
	"slices"
	"strings"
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

func TestAddChecksTheAddressesOfTheConfigurationFiles(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	founder := cluster.members[0]
	cluster.stop(cluster.members...)
	moved := cluster.newMember()
	moved.Name = founder.Name
	moved.directory = founder.directory
	cluster.config.Members = slices.Clone(cluster.config.Members)
	cluster.config.Members[0] = moved.Member
	cluster.start(cluster.members[1:]...)

	err := cluster.changeMembership(newAddRequest("duplicate", moved.Address))
	if err == nil || !strings.Contains(err.Error(), "belongs to coordinator") {
		t.Errorf("adding a member at the new address of %s returned %v, expected a refusal", moved.Name, err)
	}
	testcheck.RequireNoError(t, cluster.changeMembership(newAddRequest("added", founder.Address)))
}
