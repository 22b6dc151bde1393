package replication_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication"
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

// moveMembers restarts the stopped members at new addresses, which it writes to a copy of the configuration.
func (cluster *testCluster) moveMembers(members ...*testMember) (movedMembers []*testMember) {
	cluster.config.Members = slices.Clone(cluster.config.Members)
	for index, member := range members {
		moved := cluster.newMember()
		moved.Name = member.Name
		moved.directory = member.directory
		cluster.config.Members[index] = moved.Member
		movedMembers = append(movedMembers, moved)
	}
	cluster.start(movedMembers...)
	return movedMembers
}

func TestMemberWithEditedAddressesLearnsOfASecondMove(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1, 3)
	founders := slices.Clone(cluster.members)
	cluster.stop(founders...)
	members := cluster.moveMembers(founders...)
	cluster.putAll("key", "value")
	editedAddresses := cluster.config.Members
	cluster.stop(members...)
	cluster.moveMembers(members[:2]...)

	unmoved := members[2]
	cluster.config.Members = editedAddresses
	cluster.start(unmoved)
	cluster.waitUntil("both addresses are known", func() bool { return len(unmoved.host.ListAddressConflicts()) == 2 })
	for _, conflict := range unmoved.host.ListAddressConflicts() {
		unmoved.host.ResolveAddressConflict(conflict, conflict.Announced)
	}
	cluster.waitUntilRecovered()
	cluster.expectAllOn(unmoved, "value")
}

func TestMemberAnnouncesAChangeOfItsOwnAddress(t *testing.T) {
	t.Parallel()
	const resolvedAddress = "127.0.0.1:1" // It is only announced, and never dialed.
	cluster := startCluster(t, 3, 1, 3)
	cluster.putAll("key", "value")
	member := cluster.members[0]
	member.host.ResolveAddressConflict(
		replication.AddressConflict{Name: member.Name, Configured: member.Address}, resolvedAddress)
	cluster.waitUntil("the address is announced", func() bool {
		conflicts := cluster.members[1].host.ListAddressConflicts()
		return len(conflicts) == 1 && conflicts[0].Announced == resolvedAddress
	})
}
