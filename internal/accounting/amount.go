// Package accounting keeps the ledger of node pay and customer charges in the control
// group. Its inputs are metadata scans and node facts, never a node's claim.
// docs/accounting.md states the rules.
package accounting

import (
	"math"
	"math/big"

	"github.com/nimbara/nimbara/proto/ledgerpb"
)

const (
	// MillisecondsPerHour converts the totals of an entry to byte-hours and item-hours.
	MillisecondsPerHour  = 3_600_000
	millisecondsPerMonth = 30 * 24 * MillisecondsPerHour
	bytesPerTerabyte     = 1_000_000_000_000
	// itemPriceScale brings a price per million items to the scale of a price per terabyte.
	itemPriceScale = bytesPerTerabyte / 1_000_000
)

// amountScale is the number of units of Entry.ScaledAmount in one microunit.
var amountScale = multiplyAll(bytesPerTerabyte, millisecondsPerMonth)

// holding is what one node or account stores at one time.
type holding struct{ itemCount, byteCount uint64 }

// prices are in microunits per month.
type prices struct{ perTerabyte, perMillionItems uint64 }

func multiplyAll(factors ...uint64) *big.Int {
	product := big.NewInt(1)
	var operand big.Int
	for _, factor := range factors {
		product.Mul(product, operand.SetUint64(factor))
	}
	return product
}

// DecodeInteger converts a bytes field of package ledgerpb.
func DecodeInteger(encoded []byte) *big.Int { return new(big.Int).SetBytes(encoded) }

func addToEncoded(encoded []byte, terms ...*big.Int) []byte {
	sum := DecodeInteger(encoded)
	for _, term := range terms {
		sum.Add(sum, term)
	}
	return sum.Bytes()
}

// accrueEntry returns entry, which may be nil, plus held for milliseconds at rate.
// The arithmetic is exact, so the result does not depend on how time is divided.
func accrueEntry(entry *ledgerpb.Entry, held holding, milliseconds uint64, rate prices) *ledgerpb.Entry {
	return &ledgerpb.Entry{
		ByteMilliseconds: addToEncoded(entry.GetByteMilliseconds(), multiplyAll(held.byteCount, milliseconds)),
		ItemMilliseconds: addToEncoded(entry.GetItemMilliseconds(), multiplyAll(held.itemCount, milliseconds)),
		ScaledAmount: addToEncoded(entry.GetScaledAmount(),
			multiplyAll(held.byteCount, milliseconds, rate.perTerabyte),
			multiplyAll(held.itemCount, milliseconds, rate.perMillionItems, itemPriceScale)),
	}
}

// GetMicrounits returns the amount of entry, which may be nil, rounded down.
func GetMicrounits(entry *ledgerpb.Entry) *big.Int {
	amount := DecodeInteger(entry.GetScaledAmount())
	return amount.Quo(amount, amountScale)
}

// saturateInt64 converts a value that is not negative, for display.
func saturateInt64(value *big.Int) int64 {
	if !value.IsInt64() {
		return math.MaxInt64
	}
	return value.Int64()
}
