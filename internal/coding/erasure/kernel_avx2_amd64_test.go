//go:build !purego

package erasure

import (
	"bytes"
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
