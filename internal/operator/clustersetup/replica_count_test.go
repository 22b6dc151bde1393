package clustersetup

import (
	"fmt"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestDefaultReplicaCountIsThreeOrFive(t *testing.T) {
	members := map[string]string{}
	for index, expected := range []int{3, 3, 3, 3, 5, 5, 5} {
		members[fmt.Sprintf("member-%d", index)] = fmt.Sprintf("host-%d:7100", index)
		authority, err := NewAuthority(members, 1, 0)
		testcheck.RequireNoError(t, err)
		if authority.ReplicaCount != expected {
			t.Errorf("%d founders get %d replicas, expected %d", len(members), authority.ReplicaCount, expected)
		}
	}
}
