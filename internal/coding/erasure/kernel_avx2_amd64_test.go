//go:build !purego

package erasure

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func TestAVX2KernelMatchesPortableKernel(t *testing.T) {
	if !hasAVX2 {
		t.Skip("the processor has no AVX2")
	}
	random := rand.New(rand.NewPCG(8, 0))
	for targetCount := 1; targetCount <= ids.TotalPieces-ids.RequiredPieces; targetCount++ {
		length := kernelVectorSize * (1 + random.IntN(3*kernelChunkSize/kernelVectorSize))
		codeword := makeCodeword(random, length)
		inputs := (*Inputs)(codeword[:ids.RequiredPieces])
		rows := parityInterpolator.rows[:targetCount]
		expected := codeword[ids.RequiredPieces:][:targetCount]
		multiplyPortable(rows, inputs, expected, 0)
		actual := makeCodeword(random, length)
		multiplyRowsAVX2(rows, inputs, actual[:targetCount], length)
		for index := range expected {
			if !bytes.Equal(actual[index], expected[index]) {
				t.Fatalf("output %d of %d with %d bytes differs from the portable kernel's", index, targetCount, length)
			}
		}
	}
}

func BenchmarkAVX2Kernels(b *testing.B) {
	if !hasAVX2 {
		b.Skip("the processor has no AVX2")
	}
	const length = 4 << 10
	codeword := makeCodeword(rand.New(rand.NewPCG(9, 0)), length)
	inputs := (*Inputs)(codeword[:ids.RequiredPieces])
	for _, rowCount := range []int{4, 8, 12, 26, 51} {
		rows := parityInterpolator.rows[:rowCount]
		outputs := codeword[ids.RequiredPieces:][:rowCount]
		b.Run(fmt.Sprintf("%d rows/nibbles", rowCount), func(b *testing.B) {
			for b.Loop() {
				multiplyRowsByNibbles(rows, inputs, outputs, 0, length)
			}
		})
		b.Run(fmt.Sprintf("%d rows/subfield", rowCount), func(b *testing.B) {
			for b.Loop() {
				multiplyRowsInSubfield(rows, inputs, outputs, length)
			}
		})
	}
}
