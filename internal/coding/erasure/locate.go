package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/nimbara/nimbara/internal/base/bufferpool"
	"github.com/nimbara/nimbara/internal/model/ids"
)

const (
	maxSyndromeCount = ids.TotalPieces - ids.RequiredPieces
	// locatorOffset is added to each piece number, because a locator must not be
	// zero. A translation of the evaluation points does not change the code.
	locatorOffset = 0x80
)

// ErrUndecodable is returned when m shares contain more than (m-29)/2 wrong
// ones, or m is at most 29, so that the redundancy cannot identify them.
var ErrUndecodable = errors.New("too few correct shares to locate errors")

// Share is the share of piece Number in one stripe.
type Share struct {
	Number ids.PieceNumber
	Data   []byte
}

// LocateErrors returns, in ascending order, the numbers of the shares that
// differ from the only codeword within (m-29)/2 shares of the m given ones. If
// there is no such codeword it returns ErrUndecodable. The shares must have
// distinct numbers and equal lengths; they are not modified.
//
// A majority of colluding nodes can present another codeword, so the result
// alone is not evidence against a node.
func LocateErrors(shares []Share) ([]ids.PieceNumber, error) {
	if err := validateShares(shares); err != nil {
		return nil, err
	}
	maxErrorCount := (len(shares) - ids.RequiredPieces) / 2
	remaining := slices.Clone(shares)
	var wrongNumbers []ids.PieceNumber
	for {
		column, isInconsistent := findInconsistentColumn(remaining)
		if !isInconsistent {
			slices.Sort(wrongNumbers)
			return wrongNumbers, nil
		}
		located := locateColumnErrors(remaining, column)
		if len(located) == 0 || len(wrongNumbers)+len(located) > maxErrorCount {
			return nil, fmt.Errorf("more than %d of %d shares are wrong: %w",
				maxErrorCount, len(shares), ErrUndecodable)
		}
		wrongNumbers = append(wrongNumbers, located...)
		remaining = slices.DeleteFunc(remaining, func(share Share) bool {
			return slices.Contains(located, share.Number)
		})
	}
}

func validateShares(shares []Share) error {
	if len(shares) <= ids.RequiredPieces {
		return fmt.Errorf("%d shares have no redundancy: %w", len(shares), ErrUndecodable)
	}
	var isPresent [ids.TotalPieces]bool
	for _, share := range shares {
		if share.Number >= ids.TotalPieces || isPresent[share.Number] {
			return fmt.Errorf("share number %d is a duplicate or not below %d", share.Number, ids.TotalPieces)
		}
		if len(share.Data) != len(shares[0].Data) {
			return fmt.Errorf("share %d has %d bytes, expected %d", share.Number, len(share.Data), len(shares[0].Data))
		}
		isPresent[share.Number] = true
	}
	return nil
}

// findInconsistentColumn returns a byte column in which shares are not a codeword.
func findInconsistentColumn(shares []Share) (column int, isInconsistent bool) {
	var sources Sources
	var inputs Inputs
	for index, share := range shares[:ids.RequiredPieces] {
		sources[index] = share.Number
		inputs[index] = share.Data
	}
	redundant := shares[ids.RequiredPieces:]
	length := len(inputs[0])
	buffer := bufferpool.Get(len(redundant) * length)
	defer buffer.Release()
	var targets [maxSyndromeCount]ids.PieceNumber
	var expected [maxSyndromeCount][]byte
	for index, share := range redundant {
		targets[index] = share.Number
		expected[index] = buffer.Bytes[index*length:][:length]
	}
	var interpolator Interpolator
	interpolator.Reset(&sources, targets[:len(redundant)])
	interpolator.Interpolate(&inputs, expected[:len(redundant)])
	for index, share := range redundant {
		if !bytes.Equal(share.Data, expected[index]) {
			for share.Data[column] == expected[index][column] {
				column++
			}
			return column, true
		}
	}
	return 0, false
}

// locateColumnErrors returns the shares that are wrong in column, or nil if the
// error locator polynomial does not have its full number of roots.
func locateColumnErrors(shares []Share, column int) []ids.PieceNumber {
	var buffer [maxSyndromeCount]byte
	syndromes := buffer[:len(shares)-ids.RequiredPieces]
	computeSyndromes(syndromes, shares, column)
	locator, errorCount := runBerlekampMassey(syndromes)
	var located []ids.PieceNumber
	for _, share := range shares {
		// Horner's rule in this direction evaluates the reciprocal polynomial,
		// whose roots are the locators themselves.
		var value byte
		for _, coefficient := range locator[:errorCount+1] {
			value = multiply(value, byte(share.Number)^locatorOffset) ^ coefficient
		}
		if value == 0 {
			located = append(located, share.Number)
		}
	}
	if len(located) != errorCount {
		return nil
	}
	return located
}

// computeSyndromes adds y * X^k / prod(X - X') of each share to syndromes[k],
// where y is its byte in column, X its locator and X' every other locator.
func computeSyndromes(syndromes []byte, shares []Share, column int) {
	var numbers [ids.TotalPieces]ids.PieceNumber
	for index, share := range shares {
		numbers[index] = share.Number
	}
	for _, share := range shares {
		if share.Data[column] == 0 {
			continue
		}
		logLocator := int(logarithms[share.Number^locatorOffset])
		power := int(logarithms[share.Data[column]]) + groupOrder - sumLogDifferences(
			share.Number, numbers[:len(shares)],
		)
		for index := range syndromes {
			syndromes[index] ^= exponentials[(power+index*logLocator)%groupOrder]
		}
	}
}

// runBerlekampMassey returns the connection polynomial, lowest degree first, and
// the length of the shortest linear recurrence that generates syndromes.
func runBerlekampMassey(syndromes []byte) (current [maxSyndromeCount + 1]byte, length int) {
	current[0] = 1
	previous := current
	previousDiscrepancy := byte(1)
	shift := 0
	for step, discrepancy := range syndromes {
		shift++
		for degree := 1; degree <= length; degree++ {
			discrepancy ^= multiply(current[degree], syndromes[step-degree])
		}
		if discrepancy == 0 {
			continue
		}
		unmodified := current
		scale := multiply(discrepancy, invert(previousDiscrepancy))
		for degree := shift; degree <= step+1; degree++ {
			current[degree] ^= multiply(scale, previous[degree-shift])
		}
		if 2*length <= step {
			length = step + 1 - length
			previous = unmodified
			previousDiscrepancy = discrepancy
			shift = 0
		}
	}
	return current, length
}
