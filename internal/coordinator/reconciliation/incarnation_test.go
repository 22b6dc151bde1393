package reconciliation

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/model/rpcerror"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/restorepb"
)

func TestRepeatedOverrideDoesNotTakeTheNodesOfAHigherEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		superseding ids.Incarnation
		expected    error
	}{
		"the nodes follow this cluster":       {0, nil},
		"the nodes would start to follow":     {90, rpcerror.ErrInvalidArgument},
		"the incarnations would be equal":     {100, rpcerror.ErrInvalidArgument},
		"the nodes keep refusing the cluster": {101, nil},
	} {
		cluster := newFixture(t)
		cluster.GetSupersedingIncarnation = func() ids.Incarnation { return test.superseding }
		start := &restorepb.Command_StartIncarnation{StartIncarnation: &restorepb.Incarnation{Number: 100}}
		if _, err := cluster.ExecuteCommand(t.Context(), &restorepb.Command{Operation: start}); !errors.Is(err, test.expected) {
			t.Errorf("%s: ExecuteCommand returned %v, expected %v", name, err, test.expected)
		}
	}
}
