//go:build !purego

package erasure

import (
	"slices"
	"sync"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// The subfield kernel needs 3 vector operations for a product, where multiplyAVX2 needs 4.75. A byte is x0 + x1·β with
// x0 and x1 in the subfield GF(16), and its terms are x0, x1 and x0 + x1. By Karatsuba's identity, the product of two
// bytes is a weighted sum of the products of their corresponding terms. Those have 4 bits, so one VPSHUFB computes
// them for two rows. See journal/erasure-kernel.md.
const (
	termCount         = 3
	subfieldSize      = 16
	subfieldBlockSize = 128
	subfieldRowCount  = 4
	// minSubfieldRowCount rows amortize the conversion of the inputs to terms.
	minSubfieldRowCount = 9
	// beta is any element outside the subfield.
	beta = 2
)

// subfieldTables are the operands of VPSHUFB. The assembly depends on the layout. An element of the subfield is
// represented by its nibble, which is its index in listSubfield.
type subfieldTables struct {
	// pairProducts[a + 16·b][x] has the nibble of a·x in its low half, and that of b·x in its high half.
	pairProducts [subfieldSize * subfieldSize][subfieldSize]byte
	// coordinates[k] maps the two halves of a byte to the nibbles whose sum is that of its term k.
	coordinates [2]nibbleTable
	// weights[k] maps the nibble of a product of terms k to its contribution to the product of the bytes.
	weights [termCount][subfieldSize]byte
}

// termOffsets has, in 16 bits for each term, the byte offset of an entry of subfieldTables.pairProducts.
type termOffsets uint64

// subfieldGroup describes subfieldRowCount rows. It has an entry for each input and each pair of rows.
type subfieldGroup [ids.RequiredPieces][subfieldRowCount / 2]termOffsets

// subfieldWorkspace is too large for the stack of a short-lived goroutine. It has no pointer, because the
// allocator would prepend a header, and the vectors would cross cache lines.
type subfieldWorkspace struct {
	// terms holds one block of the inputs.
	terms [termCount][ids.RequiredPieces][subfieldBlockSize]byte //nolint:unused // The assembly uses it.
	// sums holds one block of the products of a group, for each pair of rows.
	sums   [termCount][subfieldRowCount / 2][subfieldBlockSize]byte //nolint:unused // The assembly uses it.
	groups [ids.TotalPieces / subfieldRowCount]subfieldGroup
}

var (
	subfieldOperands, coefficientOffsets = buildSubfieldTables()
	subfieldWorkspaces                   = sync.Pool{New: func() any { return new(subfieldWorkspace) }}
)

// listSubfield returns the elements of GF(16) in an order in which the index of a sum is the XOR of the indexes.
func listSubfield() (elements [subfieldSize]byte) {
	const generatorLogarithm = groupOrder / (subfieldSize - 1)
	for nibble := range elements {
		for bit := range 4 {
			elements[nibble] ^= byte(nibble>>bit&1) * exponentials[generatorLogarithm*bit]
		}
	}
	return elements
}

// buildSubfieldTables also returns, for each coefficient, the offsets that select it for the first row of a pair.
func buildSubfieldTables() (tables *subfieldTables, offsets [256]termOffsets) {
	tables = new(subfieldTables)
	elements := listSubfield()
	var terms [256][termCount]byte
	for first := range byte(subfieldSize) {
		for second := range byte(subfieldSize) {
			terms[elements[first]^multiply(elements[second], beta)] = [termCount]byte{first, second, first ^ second}
			product := byte(slices.Index(elements[:], multiply(elements[first], elements[second])))
			for other := range byte(subfieldSize) {
				tables.pairProducts[first+subfieldSize*other][second] |= product
				tables.pairProducts[other+subfieldSize*first][second] |= product << 4
			}
		}
	}
	weights := [termCount]byte{1 ^ beta, multiply(beta, 1^beta), beta}
	for nibble, element := range elements {
		for term := range tables.coordinates {
			tables.coordinates[term][0][nibble] = terms[nibble][term]
			tables.coordinates[term][1][nibble] = terms[nibble<<4][term]
		}
		for term, weight := range weights {
			tables.weights[term][nibble] = multiply(weight, element)
		}
	}
	for coefficient := range offsets {
		for term, nibble := range terms[coefficient] {
			offsets[coefficient] |= termOffsets(nibble) * subfieldSize << (16 * term)
		}
	}
	return tables, offsets
}

// multiplyRowsInSubfield computes the first length byte columns, a multiple of subfieldBlockSize.
func multiplyRowsInSubfield(rows []coefficientRow, inputs *Inputs, outputs [][]byte, length int) {
	workspace := subfieldWorkspaces.Get().(*subfieldWorkspace)
	defer subfieldWorkspaces.Put(workspace)
	groupCount := (len(rows) + subfieldRowCount - 1) / subfieldRowCount
	var outputStarts [ids.TotalPieces]*byte
	for pair := range groupCount * subfieldRowCount / 2 {
		// An incomplete group repeats its last row.
		first := min(2*pair, len(rows)-1)
		second := min(2*pair+1, len(rows)-1)
		outputStarts[2*pair] = &outputs[first][0]
		outputStarts[2*pair+1] = &outputs[second][0]
		group := &workspace.groups[pair/2]
		secondRow := &rows[second]
		for input, coefficient := range &rows[first] {
			group[input][pair%2] = coefficientOffsets[coefficient] + subfieldSize*coefficientOffsets[secondRow[input]]
		}
	}
	for start := 0; start < length; start += kernelChunkSize {
		multiplyInSubfield(subfieldOperands, workspace, groupCount, inputs, &outputStarts, start, min(start+kernelChunkSize, length))
	}
}

// multiplyInSubfield computes the columns [start, end), a positive multiple of subfieldBlockSize, of the first
// groupCount groups of workspace.
//
//go:noescape
func multiplyInSubfield(
	tables *subfieldTables,
	workspace *subfieldWorkspace,
	groupCount int,
	inputs *Inputs,
	outputs *[ids.TotalPieces]*byte,
	start, end int,
)
