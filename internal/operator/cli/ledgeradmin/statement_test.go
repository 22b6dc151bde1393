package ledgeradmin

import (
	"encoding/csv"
	"strings"
	"testing"
)

func TestCSVKeepsNamesAsText(t *testing.T) {
	for name, expected := range map[string]string{
		"plain": "plain", "=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", "\t=1": "'\t=1", " =1": "' =1", "a,\"=1\"": "a,\"=1\"",
	} {
		var output strings.Builder
		if err := (Statement{Lines: []Line{{Name: name}}}).writeCSV(&output, accountColumns); err != nil {
			t.Fatal(err)
		}
		if rows, err := csv.NewReader(strings.NewReader(output.String())).ReadAll(); err != nil || rows[1][4] != expected {
			t.Errorf("name %q gave %q and %v, expected the cell %q", name, rows, err, expected)
		}
	}
}
