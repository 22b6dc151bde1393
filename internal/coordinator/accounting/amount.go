// Package accounting keeps the ledger of node pay and customer charges in the control
// group. Its inputs are metadata scans, node facts and the reports of gateways and workers,
// never a node's claim. docs/accounting.md states the rules.
package accounting

import (
	"math"
	"math/big"

	"google.golang.org/protobuf/proto"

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
var amountScale = new(big.Int).Mul(big.NewInt(bytesPerTerabyte), big.NewInt(millisecondsPerMonth))

// holding is what one node or account stores at one time.
type holding struct{ itemCount, byteCount uint64 }

// prices are in microunits per month.
type prices struct{ perTerabyte, perMillionItems uint64 }

// DecodeInteger converts a bytes field of package ledgerpb.
func DecodeInteger(encoded []byte) *big.Int { return new(big.Int).SetBytes(encoded) }

// DecodeSignedInteger returns 0 for nil.
func DecodeSignedInteger(encoded *ledgerpb.SignedInteger) *big.Int {
	value := DecodeInteger(encoded.GetMagnitude())
	if encoded.GetIsNegative() {
		value.Neg(value)
	}
	return value
}

func encodeSignedInteger(value *big.Int) *ledgerpb.SignedInteger {
	if value.Sign() == 0 {
		return nil
	}
	return &ledgerpb.SignedInteger{Magnitude: value.Bytes(), IsNegative: value.Sign() < 0}
}

// accumulator reuses its integers, because an interval has a sum for every node and account.
type accumulator struct{ sum, factor, product, nextProduct big.Int }

func (a *accumulator) loadSum(encoded []byte) *accumulator {
	a.sum.SetBytes(encoded)
	return a
}

func (a *accumulator) addProduct(first uint64, others ...uint64) *accumulator {
	product, next := a.product.SetUint64(first), &a.nextProduct
	for _, factor := range others {
		product, next = next.Mul(
			product, a.factor.SetUint64(factor),
		), product // Mul allocates if its result is an operand.
	}
	a.sum.Add(&a.sum, product)
	return a
}

// accrueEntry returns entry, which may be nil, plus held for milliseconds at rate.
// The arithmetic is exact, so the result does not depend on how time is divided.
func (a *accumulator) accrueEntry(
	entry *ledgerpb.Entry, held holding, milliseconds uint64, rate prices,
) *ledgerpb.Entry {
	entry = copyEntry(entry)
	entry.ByteMilliseconds = a.loadSum(entry.ByteMilliseconds).addProduct(held.byteCount, milliseconds).sum.Bytes()
	entry.ItemMilliseconds = a.loadSum(entry.ItemMilliseconds).addProduct(held.itemCount, milliseconds).sum.Bytes()
	entry.ScaledAmount = a.loadSum(entry.ScaledAmount).addProduct(held.byteCount, milliseconds, rate.perTerabyte).
		addProduct(held.itemCount, milliseconds, rate.perMillionItems, itemPriceScale).sum.Bytes()
	return entry
}

// copyEntry returns a modifiable copy of entry, which may be nil.
func copyEntry(entry *ledgerpb.Entry) *ledgerpb.Entry {
	if entry == nil {
		return &ledgerpb.Entry{}
	}
	return proto.CloneOf(entry)
}

func addInteger(encoded []byte, addend *big.Int) []byte {
	return new(big.Int).Add(DecodeInteger(encoded), addend).Bytes()
}

// scaleInteger returns value times numerator, divided by denominator and rounded down.
func scaleInteger(value *big.Int, numerator uint64, denominator int64) *big.Int {
	product := new(big.Int).Mul(value, new(big.Int).SetUint64(numerator))
	return product.Quo(product, big.NewInt(denominator))
}

// GetMicrounits returns the amount of entry, which may be nil, rounded down and without adjustments.
func GetMicrounits(entry *ledgerpb.Entry) *big.Int {
	amount := DecodeInteger(entry.GetScaledAmount())
	return amount.Quo(amount, amountScale)
}

// SumAdjustments returns the microunits of the adjustments of entry, which may be nil.
func SumAdjustments(entry *ledgerpb.Entry) *big.Int {
	sum := new(big.Int)
	for _, adjustment := range entry.GetAdjustments() {
		sum.Add(sum, big.NewInt(adjustment.Microunits))
	}
	return sum
}

// saturateInt64 converts value for display.
func saturateInt64(value *big.Int) int64 {
	if !value.IsInt64() {
		return int64(value.Sign()) * math.MaxInt64
	}
	return value.Int64()
}
