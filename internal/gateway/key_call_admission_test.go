package gateway

import (
	"fmt"
	"testing"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/auth"
)

func TestEachKeyReservesOneCallOfEachKind(t *testing.T) {
	filter := &requestFilter{keyCalls: newKeyCallReservations(2 * connectionsPerKeyListing)}
	expectReservation := func(operation, accessKey, target string, isExpected bool) *request {
		t.Helper()
		call := &request{
			filter: filter, ctx: t.Context(), route: route{operation: operation}, http: &fasthttp.RequestCtx{},
			account: auth.Account{Access: accessKey, UserID: 1},
		}
		call.http.Request.SetBodyString(fmt.Sprintf(`{"access_key": %q}`, target))
		if isReserved := call.tryReserveKeyCall(); isReserved != isExpected {
			t.Errorf("%s of %q by %q is reserved: %t, expected %t", operation, target, accessKey, isReserved, isExpected)
		}
		return call
	}
	first := expectReservation(operationRevokeKey, "leaked", "unknown", true)
	expectReservation(operationRevokeKey, "leaked", "other", false).runCleanups()
	expectReservation(operationRevokeKey, "leaked", "other", false)
	expectReservation(operationListKeys, "leaked", "", true)
	expectReservation(operationListKeys, "child", "", false)
	expectReservation(operationRevokeKey, "owner", "leaked", true)
	expectReservation(operationRevokeKey, "leaked", "leaked", true)
	first.runCleanups()
	expectReservation(operationRevokeKey, "leaked", "other", true)
}
