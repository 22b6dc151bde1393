//go:build !purego

package erasure

import (
	"golang.org/x/sys/cpu"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// The library's multi-row kernels accept a new matrix only through a
// constructor that allocates, which repair would call for every segment. See
// journal/erasure-kernel.md.
const (
	kernelRowCount   = 8
	kernelVectorSize = 64
	// kernelChunkSize keeps the inputs in the L2 cache across row groups and
	// bounds the time for which the goroutine cannot be preempted.
	kernelChunkSize = 8 << 10
)

var (
	hasGFNI = cpu.X86.HasAVX512F && cpu.X86.HasAVX512GFNI
	// affineMatrices[c] is multiplication by c as an operand of GF2P8AFFINEQB.
	affineMatrices = buildAffineMatrices()
)

func buildAffineMatrices() (matrices [256]uint64) {
	for coefficient := range matrices {
		for inputBit := range 8 {
			product := multiply(byte(coefficient), 1<<inputBit)
			for outputBit := range 8 {
				matrices[coefficient] |= uint64(product>>outputBit&1) << (8*(7-outputBit) + inputBit)
			}
		}
	}
	return matrices
}

// multiplyAccelerated computes a prefix of the byte columns and returns its length.
func multiplyAccelerated(rows []coefficientRow, inputs *Inputs, outputs [][]byte) int {
	length := len(inputs[0]) &^ (kernelVectorSize - 1)
	switch {
	case hasGFNI:
		multiplyRowsGFNI(rows, inputs, outputs, length)
	case hasAVX2:
		multiplyRowsAVX2(rows, inputs, outputs, length)
	default:
		return 0
	}
	return length
}

// multiplyRowsGFNI computes the first length byte columns, a multiple of kernelVectorSize.
func multiplyRowsGFNI(rows []coefficientRow, inputs *Inputs, outputs [][]byte, length int) {
	var matrices [ids.RequiredPieces][kernelRowCount]uint64
	var group [kernelRowCount][]byte
	for start := 0; start < length; start += kernelChunkSize {
		for firstRow := 0; firstRow < len(rows); firstRow += kernelRowCount {
			for groupIndex := range group {
				// An incomplete group repeats its last row.
				rowIndex := min(firstRow+groupIndex, len(rows)-1)
				group[groupIndex] = outputs[rowIndex]
				for inputIndex, coefficient := range &rows[rowIndex] {
					matrices[inputIndex][groupIndex] = affineMatrices[coefficient]
				}
			}
			multiplyGFNI(&matrices, inputs, &group, start, min(start+kernelChunkSize, length))
		}
	}
}

// multiplyGFNI computes the columns [start, end), a positive multiple of
// kernelVectorSize, of all outputs.
//
//go:noescape
func multiplyGFNI(
	matrices *[ids.RequiredPieces][kernelRowCount]uint64,
	inputs *Inputs,
	outputs *[kernelRowCount][]byte,
	start, end int,
)
