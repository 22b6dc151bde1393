package ledgeradmin

import (
	"strings"
	"testing"
)

var statementText = `{"period": {"number": 7, "closed": true}, "total_payout": 0, "lines": [{"name": "` +
	strings.Repeat("ab", 32) + `", "held": 2.500000, "closing_balance": -0.000001}]}`

func TestPaidStatementMustBeOfNodesAndClosed(t *testing.T) {
	request, err := parsePaidStatement([]byte(statementText))
	if err != nil || request.LastPaidPeriod != 7 || request.Nodes[0].Held != 2_500_000 ||
		request.Nodes[0].Balance != -1 {
		t.Fatalf("parsePaidStatement returned %v and error %v, expected the values of %s", request, err, statementText)
	}
	for _, field := range []string{"closed", "total_payout", "lines", "name", "held", "closing_balance"} {
		if _, err := parsePaidStatement([]byte(strings.Replace(statementText, field, "other", 1))); err == nil {
			t.Errorf("a statement without %s was accepted, expected an error", field)
		}
	}
}

func FuzzParsePaidStatement(f *testing.F) {
	f.Add([]byte(statementText))
	f.Fuzz(func(t *testing.T, content []byte) {
		if request, err := parsePaidStatement(content); (request == nil) == (err == nil) {
			t.Errorf("parsePaidStatement returned %v and error %v, expected one of them", request, err)
		}
	})
}
