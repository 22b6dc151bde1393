package ledgeradmin

import (
	"encoding/csv"
	"math/big"
	"strings"
	"testing"
)

func TestCSVKeepsNamesAsText(t *testing.T) {
	for name, expected := range map[string]string{
		"plain":    "plain",
		"=1+1":     "'=1+1",
		"+1":       "'+1",
		"-1":       "'-1",
		"@SUM(A1)": "'@SUM(A1)",
		"\t=1":     "'\t=1",
		" =1":      "' =1",
		"a,\"=1\"": "a,\"=1\"",
	} {
		var output strings.Builder
		if err := (Statement{Lines: []Line{{Name: name}}}).writeCSV(&output, accountColumns); err != nil {
			t.Fatal(err)
		}
		rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll()
		if err != nil || rows[1][4] != expected {
			t.Errorf("name %q gave %q and %v, expected the cell %q", name, rows, err, expected)
		}
	}
}

func FuzzParseAmount(f *testing.F) {
	for _, text := range []string{"12.50", "-0.000001", "-999999999999.999999", "--1", "-"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		microunits, err := parseAmount(text)
		if err != nil {
			return
		}
		expected, isNumber := new(big.Rat).SetString(text)
		if !isNumber || big.NewRat(microunits, 1e6).Cmp(expected) != 0 {
			t.Fatalf("parseAmount(%q) returned %d microunits, expected %v", text, microunits, expected)
		}
	})
}
