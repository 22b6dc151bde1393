package faults

import (
	"context"
	"testing"

	"github.com/aws/smithy-go"

	"github.com/nimbara/nimbara/internal/lab/faults/history"
)

func TestOnlyAGatewayWhoseClockJumpedMayAnswerForbidden(t *testing.T) {
	refuseCall := func(context.Context) (map[string]int, error) {
		return nil, &smithy.GenericAPIError{Code: "Forbidden"}
	}
	for endpoint, expected := range map[string][]Check{"jumped": nil, "correct": {CheckNoWrongRefusal}} {
		r := &run{report: newReport(t.Logf)}
		r.jumpedEndpoints.Store("jumped", true)
		_ = customer{run: r, endpoint: endpoint}.recordCall(t.Context(), "head", history.KindRead, refuseCall)
		expectViolations(t, "a refusal by the gateway "+endpoint, r.report, expected...)
	}
}
