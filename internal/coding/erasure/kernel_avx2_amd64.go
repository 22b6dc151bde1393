//go:build !purego

package erasure

import (
	"golang.org/x/sys/cpu"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// avx2RowCount rows of kernelVectorSize bytes occupy half of the 16 vector registers.
const avx2RowCount = 4

// nibbleTable has the products of one coefficient with each low nibble, and then with each high nibble.
type nibbleTable [2][16]byte

var (
	hasAVX2      = cpu.X86.HasAVX2
	nibbleTables = buildNibbleTables()
)

func buildNibbleTables() (tables [256]nibbleTable) {
	for coefficient := range tables {
		for nibble := range byte(16) {
			tables[coefficient][0][nibble] = multiply(byte(coefficient), nibble)
			tables[coefficient][1][nibble] = multiply(byte(coefficient), nibble<<4)
		}
	}
	return tables
}

// multiplyRowsAVX2 computes the first length byte columns, a multiple of kernelVectorSize.
func multiplyRowsAVX2(rows []coefficientRow, inputs *Inputs, outputs [][]byte, length int) {
	subfieldLength := 0
	if len(rows) >= minSubfieldRowCount && length >= subfieldBlockSize {
		subfieldLength = length &^ (subfieldBlockSize - 1)
		multiplyRowsInSubfield(rows, inputs, outputs, subfieldLength)
	}
	multiplyRowsByNibbles(rows, inputs, outputs, subfieldLength, length)
}

// multiplyRowsByNibbles computes the byte columns from first to length, both multiples of kernelVectorSize.
func multiplyRowsByNibbles(rows []coefficientRow, inputs *Inputs, outputs [][]byte, first, length int) {
	var tables [ids.RequiredPieces][avx2RowCount]nibbleTable
	var group [avx2RowCount][]byte
	for start := first; start < length; start += kernelChunkSize {
		for firstRow := 0; firstRow < len(rows); firstRow += avx2RowCount {
			for groupIndex := range group {
				// An incomplete group repeats its last row.
				rowIndex := min(firstRow+groupIndex, len(rows)-1)
				group[groupIndex] = outputs[rowIndex]
				for inputIndex, coefficient := range &rows[rowIndex] {
					tables[inputIndex][groupIndex] = nibbleTables[coefficient]
				}
			}
			multiplyAVX2(&tables, inputs, &group, start, min(start+kernelChunkSize, length))
		}
	}
}

// multiplyAVX2 computes the columns [start, end), a positive multiple of
// kernelVectorSize, of all outputs.
//
//go:noescape
func multiplyAVX2(
	tables *[ids.RequiredPieces][avx2RowCount]nibbleTable,
	inputs *Inputs,
	outputs *[avx2RowCount][]byte,
	start, end int,
)
