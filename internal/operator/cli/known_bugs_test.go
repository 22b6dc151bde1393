package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestFormattedLoggerEscapesEveryControlCharacter(t *testing.T) {
	const deleteCharacter = "\x7f"
	bug := testcheck.KnownBug{Name: "operations-8", ExpectedError: errors.New("a control character is not escaped")}
	testcheck.ExpectFailure(t, bug, func() error {
		var output strings.Builder
		NewFormattedLogger(&output).Info("request", "key", "a"+deleteCharacter+"b")
		if strings.Contains(output.String(), deleteCharacter) {
			return fmt.Errorf("the line is %q: %w", output.String(), bug.ExpectedError)
		}
		return nil
	})
}
