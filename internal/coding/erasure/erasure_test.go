package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"github.com/nimbara/nimbara/internal/model/ids"
)

func makeCodeword(random *rand.Rand, length int) (shares [ids.TotalPieces][]byte) {
	for number := range shares {
		shares[number] = make([]byte, length)
		for column := range length {
			shares[number][column] = byte(random.Uint32())
		}
	}
	Encode(&shares)
	return shares
}

func permuteNumbers(random *rand.Rand) (numbers []ids.PieceNumber) {
	for _, number := range random.Perm(ids.TotalPieces) {
		numbers = append(numbers, ids.PieceNumber(number))
	}
	return numbers
}

func prepareInterpolation(
	codeword *[ids.TotalPieces][]byte, sources *Sources, targetCount int,
) (inputs Inputs, outputs [][]byte) {
	for index, number := range sources {
		inputs[index] = codeword[number]
	}
	for range targetCount {
		outputs = append(outputs, bytes.Repeat([]byte{0xAA}, len(inputs[0])))
	}
	return inputs, outputs
}

func selectShares(codeword *[ids.TotalPieces][]byte, numbers []ids.PieceNumber) (shares []Share) {
	for _, number := range numbers {
		shares = append(shares, Share{Number: number, Data: slices.Clone(codeword[number])})
	}
	return shares
}

func TestEncodeMatchesReferenceLibrary(t *testing.T) {
	reference, err := reedsolomon.New(ids.RequiredPieces, ids.TotalPieces-ids.RequiredPieces)
	if err != nil {
		t.Fatal(err)
	}
	for _, length := range []int{1, 63, 64, 65, 1088, 4096, 20000} {
		codeword := makeCodeword(rand.New(rand.NewPCG(1, uint64(length))), length)
		if isValid, err := reference.Verify(codeword[:]); err != nil || !isValid {
			t.Errorf("length %d: Verify returned %t, %v, expected true", length, isValid, err)
		}
	}
}

func TestBothKernelsRecoverTargetsFromAnySources(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 200 {
		codeword, numbers := makeCodeword(random, 1+random.IntN(300)), permuteNumbers(random)
		sources, targets := Sources(numbers), numbers[ids.RequiredPieces:][:random.IntN(maxSyndromeCount+1)]
		var interpolator Interpolator
		interpolator.Reset(&sources, targets)
		inputs, outputs := prepareInterpolation(&codeword, &sources, len(targets))
		interpolator.Interpolate(&inputs, outputs)
		_, portableOutputs := prepareInterpolation(&codeword, &sources, len(targets))
		multiplyPortable(interpolator.rows[:len(targets)], &inputs, portableOutputs, 0)
		for index, target := range targets {
			if !bytes.Equal(outputs[index], codeword[target]) ||
				!bytes.Equal(portableOutputs[index], codeword[target]) {
				t.Fatalf("share %d from sources %v differs from the original", target, sources)
			}
		}
	}
}

func TestLocateErrorsFindsExactlyTheWrongShares(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	for iteration := range 500 {
		codeword := makeCodeword(random, 64)
		shares := selectShares(&codeword, permuteNumbers(random)[:ids.RequiredPieces+1+random.IntN(maxSyndromeCount)])
		maxErrorCount := (len(shares) - ids.RequiredPieces) / 2
		var expected []ids.PieceNumber
		for _, index := range random.Perm(len(shares))[:min(maxErrorCount, random.IntN(2*maxErrorCount+1))] {
			expected = append(expected, shares[index].Number)
			for _, column := range random.Perm(64)[:1+iteration%2*63] {
				shares[index].Data[column] ^= byte(1 + random.IntN(255))
			}
		}
		slices.Sort(expected)
		if actual, err := LocateErrors(shares); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("iteration %d: LocateErrors returned %v, %v, expected %v", iteration, actual, err, expected)
		}
	}
}

func TestLocateErrorsRefusesTooManyWrongShares(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for iteration := range 300 {
		codeword, unrelated := makeCodeword(random, 64), makeCodeword(random, 64)
		shares := selectShares(&codeword, permuteNumbers(random)[:ids.RequiredPieces+random.IntN(maxSyndromeCount+1)])
		for index, share := range shares[:(len(shares)-ids.RequiredPieces)/2+1] {
			if iteration%2 == 0 {
				share.Data[index] ^= 1
			} else {
				copy(share.Data, unrelated[index][:32])
			}
		}
		if actual, err := LocateErrors(shares); !errors.Is(err, ErrUndecodable) {
			t.Fatalf("iteration %d: LocateErrors returned %v, %v, expected %v", iteration, actual, err, ErrUndecodable)
		}
	}
}

func TestLocateErrorsRejectsMalformedShares(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	codeword := makeCodeword(random, 64)
	for name, damage := range map[string]func([]Share){
		"duplicate number": func(shares []Share) { shares[1].Number = shares[0].Number },
		"large number":     func(shares []Share) { shares[1].Number = ids.TotalPieces },
		"short share":      func(shares []Share) { shares[1].Data = nil },
	} {
		shares := selectShares(&codeword, permuteNumbers(random))
		damage(shares)
		if _, err := LocateErrors(shares); err == nil {
			t.Errorf("%s: LocateErrors returned no error", name)
		}
	}
}

func BenchmarkInterpolate(b *testing.B) {
	random := rand.New(rand.NewPCG(6, 0))
	for _, shape := range []struct{ length, targetCount int }{{1088, 19}, {1088, 51}, {4096, 51}} {
		codeword, numbers := makeCodeword(random, shape.length), permuteNumbers(random)
		sources, targets := Sources(numbers), numbers[ids.RequiredPieces:][:shape.targetCount]
		inputs, outputs := prepareInterpolation(&codeword, &sources, len(targets))
		var interpolator Interpolator
		name := fmt.Sprintf("%dx%d", shape.length, shape.targetCount)
		b.Run(name+"/reset", func(b *testing.B) {
			for b.Loop() {
				interpolator.Reset(&sources, targets)
			}
		})
		interpolator.Reset(&sources, targets)
		b.Run(name+"/default", func(b *testing.B) {
			for b.Loop() {
				interpolator.Interpolate(&inputs, outputs)
			}
		})
		b.Run(name+"/portable", func(b *testing.B) {
			for b.Loop() {
				multiplyPortable(interpolator.rows[:len(targets)], &inputs, outputs, 0)
			}
		})
	}
}

func BenchmarkLocate25Errors(b *testing.B) {
	for _, columnCount := range []int{1, 25} {
		b.Run(fmt.Sprintf("%d columns", columnCount), func(b *testing.B) {
			random := rand.New(rand.NewPCG(7, 0))
			codeword := makeCodeword(random, 256)
			shares := selectShares(&codeword, permuteNumbers(random))
			for index := range 25 {
				shares[3*index].Data[index%columnCount] ^= 0x5A
			}
			for b.Loop() {
				if wrongNumbers, err := LocateErrors(shares); len(wrongNumbers) != 25 {
					b.Fatalf("LocateErrors returned %v, %v, expected 25 numbers", wrongNumbers, err)
				}
			}
		})
	}
}
