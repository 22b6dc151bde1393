package storagenode

import (
	"testing"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/proto/nodepb"
)

func TestSavedFleetChangeCountFallsOnlyInANewIncarnation(t *testing.T) {
	current := &session{}
	for index, event := range []struct {
		incarnation         ids.Incarnation
		announced, expected uint32
	}{{0, 50, 50}, {0, 40, 50}, {1, 0, 50}, {1, 30, 30}, {1, 20, 30}, {1, 31, 31}} {
		current.Incarnation = event.incarnation
		next, err := current.applyReply(&nodepb.HeartbeatResponse{
			FleetChangeCount: event.announced, OrderKeys: []*nodepb.OrderKey{{Key: make([]byte, len(order.Key{}))}},
		})
		if err != nil {
			t.Fatal(err)
		}
		if next.FleetChangeCount != event.expected {
			t.Errorf("the count after reply %d is %d, expected %d", index, next.FleetChangeCount, event.expected)
		}
		current = next
	}
}
