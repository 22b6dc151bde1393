package transfer

import (
	"testing"

	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
)

// Audits fail a node for OutcomeMissing and OutcomeCorrupt, and exempt it for OutcomeLocal.
func TestIndefiniteAnswersNeitherBlameNorExemptANode(t *testing.T) {
	for _, status := range []piecerpc.Status{
		piecerpc.StatusInvalidOrder, piecerpc.StatusExpiredOrder, piecerpc.StatusUnavailable, piecerpc.StatusInternal,
	} {
		if actual := classifyStatus(status); actual != OutcomeRejected {
			t.Errorf("status %q has outcome %d, expected %d", status, actual, OutcomeRejected)
		}
	}
	for _, err := range []error{
		piecerpc.ErrConnectionLost, piecerpc.ErrProtocol, piecerpc.ErrRefused, piecerpc.ErrTimeout,
	} {
		if actual := classifyError(err); actual != OutcomeUnanswered {
			t.Errorf("error %q has outcome %d, expected %d", err, actual, OutcomeUnanswered)
		}
	}
}
