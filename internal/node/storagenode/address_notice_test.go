package storagenode

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/rpc/addressnotice"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

func TestOnlyAnAuthenticNoticeAddsCoordinators(t *testing.T) {
	key := order.Key{1}
	noticeKey := order.Key{2}
	current := &session{
		OrderKeys: []orderKey{{Key: key}}, CoordinatorAddresses: []string{"known:1"}, receivedAt: time.Now(),
		NoticeKey: noticeKey[:],
	}
	for name, testCase := range map[string]struct {
		changeItem func(*piecerpc.PutItem)
		expected   []string
	}{
		"authentic": {func(*piecerpc.PutItem) {}, []string{"known:1", "moved:1"}},
		"notice key": {func(item *piecerpc.PutItem) {
			item.Order.KeyVersion++
			noticeKey.SignOrder(&item.Order)
		}, []string{"known:1", "moved:1"}},
		"zero key":     {func(item *piecerpc.PutItem) { new(order.Key).SignOrder(&item.Order) }, []string{"known:1"}},
		"changed MAC":  {func(item *piecerpc.PutItem) { item.Order.MAC[0]++ }, []string{"known:1"}},
		"changed data": {func(item *piecerpc.PutItem) { item.Data[0]++ }, []string{"known:1"}},
	} {
		var receiver member
		pieceHandler := &handler{session: &atomic.Pointer[session]{}, announcedAddresses: &receiver.announcedAddresses}
		pieceHandler.session.Store(current)
		item := addressnotice.NewItem([]string{"moved:1"})
		item.Order.Expiry = clustertime.Time(time.Hour)
		key.SignOrder(&item.Order)
		testCase.changeItem(&item)
		results := make([]piecerpc.PutResult, 1)
		pieceHandler.Put(t.Context(), 0, []piecerpc.PutItem{item}, results)
		actual := receiver.listCoordinators(current)
		if !slices.Equal(actual, testCase.expected) || results[0].Status == piecerpc.StatusOK {
			t.Errorf("%s: the coordinators are %v with status %q, expected %v and no receipt",
				name, actual, results[0].Status, testCase.expected)
		}
	}
}
