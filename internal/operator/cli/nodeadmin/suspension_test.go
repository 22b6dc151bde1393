package nodeadmin

import (
	"errors"
	"testing"

	"github.com/nimbara/nimbara/internal/model/controlerror"
)

func TestOnlyASuspensionWithoutEffectIsReviewedAgain(t *testing.T) {
	for changedCount, expected := range []bool{true, false} {
		err := describeFailedSuspensions(changedCount, 2, controlerror.ErrFleetChanged)
		if actual := errors.Is(err, controlerror.ErrFleetChanged); actual != expected {
			t.Errorf("error %q causes another review: %t, expected %t", err, actual, expected)
		}
	}
}
