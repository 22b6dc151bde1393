package inspect

import (
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/operator/admin"
)

func TestAtRiskTextQuotesControlCharacters(t *testing.T) {
	report := admin.RiskReport{
		RiskTotals: admin.RiskTotals{AtRiskObjects: 1},
		Objects:    []admin.ObjectRisk{{Key: "lost\x1b[2J"}},
	}
	if text := strings.Join(formatAtRisk(report, ""), "\n"); !strings.Contains(text, `"lost\x1b[2J"`) {
		t.Errorf("text is %q, expected the quoted key", text)
	}
}
