// Package erasure implements the 29-of-80 Reed-Solomon code.
//
// In each byte column, share number i is p(i) for one polynomial p over GF(2^8)
// of degree below 29. Shares 0 to 28 are the data. Encoding, decoding and repair
// are the same operation: Lagrange interpolation from 29 shares to others.
package erasure

import (
	"fmt"

	"github.com/klauspost/reedsolomon"

	"github.com/nimbara/nimbara/internal/model/ids"
)

// portableChunkSize keeps the 29 input chunks of the portable kernel in the L2 cache.
const portableChunkSize = 8 << 10

type (
	// Sources lists the distinct piece numbers from which others are computed.
	Sources [ids.RequiredPieces]ids.PieceNumber
	// Inputs holds one share, or a run of shares, for each entry of Sources.
	Inputs [ids.RequiredPieces][]byte

	coefficientRow [ids.RequiredPieces]byte
)

// Interpolator computes the shares of target pieces from those of source pieces.
// It does not allocate. After Reset, Interpolate is safe for concurrent use.
type Interpolator struct {
	rows        [ids.TotalPieces]coefficientRow
	targetCount int
}

// Reset prepares the interpolator for an erasure pattern. It panics if sources
// contains a duplicate, or if a target is a source.
func (interpolator *Interpolator) Reset(sources *Sources, targets []ids.PieceNumber) {
	var isSource [ids.TotalPieces]bool
	var logDenominators [ids.RequiredPieces]int
	for index, source := range sources {
		if isSource[source] {
			panic(fmt.Sprintf("erasure: sources %v contain piece %d twice", *sources, source))
		}
		isSource[source] = true
		logDenominators[index] = sumLogDifferences(source, sources[:])
	}
	for targetIndex, target := range targets {
		if isSource[target] {
			panic(fmt.Sprintf("erasure: target %d is one of the sources %v", target, *sources))
		}
		logNumerator := sumLogDifferences(target, sources[:]) + 2*groupOrder
		row := &interpolator.rows[targetIndex]
		for index, source := range sources {
			row[index] = exponentials[logNumerator-int(logarithms[target^source])-logDenominators[index]]
		}
	}
	interpolator.targetCount = len(targets)
}

// Interpolate overwrites outputs[i] with the shares of target i. All inputs and
// outputs must have the same length; a multiple of 64 is fastest.
func (interpolator *Interpolator) Interpolate(inputs *Inputs, outputs [][]byte) {
	if len(outputs) != interpolator.targetCount {
		panic(fmt.Sprintf("erasure: %d outputs for %d targets", len(outputs), interpolator.targetCount))
	}
	length := len(inputs[0])
	requireLength(inputs[:], length)
	requireLength(outputs, length)
	rows := interpolator.rows[:len(outputs)]
	multiplyPortable(rows, inputs, outputs, multiplyAccelerated(rows, inputs, outputs))
}

// Encode overwrites the parity shares, numbers 29 to 79, from the data shares.
func Encode(shares *[ids.TotalPieces][]byte) {
	parityInterpolator.Interpolate((*Inputs)(shares[:ids.RequiredPieces]), shares[ids.RequiredPieces:])
}

var parityInterpolator = newParityInterpolator()

func newParityInterpolator() *Interpolator {
	var numbers [ids.TotalPieces]ids.PieceNumber
	for index := range numbers {
		numbers[index] = ids.PieceNumber(index)
	}
	interpolator := new(Interpolator)
	interpolator.Reset((*Sources)(numbers[:ids.RequiredPieces]), numbers[ids.RequiredPieces:])
	return interpolator
}

// sumLogDifferences returns the logarithm of the product of point-other over all
// others that differ from point.
func sumLogDifferences(point ids.PieceNumber, others []ids.PieceNumber) int {
	sum := 0
	for _, other := range others {
		sum += int(logarithms[point^other])
	}
	return sum % groupOrder
}

func requireLength(shares [][]byte, length int) {
	for _, share := range shares {
		if len(share) != length {
			panic(fmt.Sprintf("erasure: share has %d bytes, expected %d", len(share), length))
		}
	}
}

// multiplyPortable computes the byte columns from start on, with the SIMD
// instructions that the library finds on the processor.
func multiplyPortable(rows []coefficientRow, inputs *Inputs, outputs [][]byte, start int) {
	var kernel reedsolomon.LowLevel
	for ; start < len(inputs[0]); start += portableChunkSize {
		end := min(start+portableChunkSize, len(inputs[0]))
		for rowIndex := range rows {
			row := &rows[rowIndex]
			output := outputs[rowIndex][start:end]
			kernel.GalMulSlice(row[0], inputs[0][start:end], output)
			for index := 1; index < len(inputs); index++ {
				kernel.GalMulSliceXor(row[index], inputs[index][start:end], output)
			}
		}
	}
}
