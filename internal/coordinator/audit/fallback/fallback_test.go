package fallback

import (
	"slices"
	"testing"

	"github.com/nimbara/nimbara/internal/model/reputation"
	"github.com/nimbara/nimbara/proto/auditpb"
)

func TestBestOutcomeOfAnyCoordinatorDecides(t *testing.T) {
	const void, passed, unanswered, notFound = reputation.OutcomeVoid, reputation.OutcomePassed, reputation.OutcomeUnanswered, reputation.OutcomeNotFound
	newResponse := func(outcomes ...reputation.Outcome) *auditpb.AttemptTasksResponse {
		response := &auditpb.AttemptTasksResponse{}
		for _, outcome := range outcomes {
			response.Outcomes = append(response.Outcomes, uint32(outcome))
		}
		return response
	}
	merged := mergeOutcomes(5, []*auditpb.AttemptTasksResponse{
		newResponse(unanswered, passed, unanswered, unanswered, void),
		nil,
		newResponse(passed, notFound, notFound, void, void),
	})
	if expected := []reputation.Outcome{passed, passed, notFound, unanswered, void}; !slices.Equal(merged, expected) {
		t.Errorf("mergeOutcomes returned %v, expected %v", merged, expected)
	}
}
