package storagenode

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/node/piecestore"
)

func requireTexts(t *testing.T, content string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(content, expected) {
			t.Errorf("the content lacks %q:\n%s", expected, content)
		}
	}
}

func newSuspendedStatus() Status {
	return Status{
		Space:         &piecestore.Usage{PieceCount: 9, TrashCount: 2},
		NetworkStatus: &NetworkStatus{State: "suspended", AuditsPassed: 124, AuditsFailed: 3, VettingRequiredPasses: 5},
	}
}

func TestStatusPageEmphasizesASuspension(t *testing.T) {
	var page strings.Builder
	writeStatusPage(&page, newSuspendedStatus())
	requireTexts(t, page.String(),
		`<tr class="problem"><th scope="row">State</th><td>suspended`, `<tr><th scope="row">Region`, ">5 of 5 audits passed")
}

func TestMetricsHaveTheStatus(t *testing.T) {
	response := httptest.NewRecorder()
	newMetricsHandler(newSuspendedStatus()).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	requireTexts(t, response.Body.String(), "nimbara_node_pieces 7\n", `nimbara_node_audits_total{result="failed"} 3`,
		`nimbara_node_state{state="suspended"} 1`, `nimbara_node_state{state="online"} 0`)
}
