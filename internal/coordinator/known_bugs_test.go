package coordinator

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/replication"
)

// A client that cannot distinguish the two must report a later denial of the same write as an outage.
func TestRefusalByAFollowerDiffersFromAnUnknownOutcome(t *testing.T) {
	bug := testcheck.KnownBug{Name: "linear-3", ExpectedError: errors.New("the statuses differ only in their messages")}
	testcheck.ExpectFailure(t, bug, func() error {
		refusal := status.Convert(convertError(&replication.NotLeaderError{})).Proto()
		unknownOutcome := status.Convert(convertError(replication.ErrOutcomeUnknown)).Proto()
		refusal.Message = unknownOutcome.Message
		if proto.Equal(refusal, unknownOutcome) {
			return fmt.Errorf("both have the code %d: %w", refusal.Code, bug.ExpectedError)
		}
		return nil
	})
}
