package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// columnPadding is the number of spaces between the columns of a table.
const columnPadding = 2

// WriteJSON writes value as one indented JSON document.
func WriteJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(escapingWriter{output: output, isJSON: true})
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// NewTable returns a writer that aligns tab-separated cells. The caller must flush it.
func NewTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, columnPadding, ' ', 0)
}

// WriteRow writes one line of tab-separated cells. The table's Flush reports errors.
func WriteRow(table io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
	}
	_, _ = io.WriteString(table, strings.Join(texts, "\t")+"\n")
}
