package settings

import (
	"math/big"
	"testing"
)

func TestParsePriceRejectsInvalidText(t *testing.T) {
	for _, text := range []string{"", "-1", "1,50", "1.", ".5", "1e3", "0.0000001", "1234567890123", "NaN", "1\n"} {
		if price, err := ParsePrice(text); err == nil {
			t.Errorf("ParsePrice(%q) returned %d, expected an error", text, price)
		}
	}
}

func FuzzParsePrice(f *testing.F) {
	for _, text := range []string{"0", "1.5", "0.000001", "999999999999.999999"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		price, err := ParsePrice(text)
		if err != nil {
			return
		}
		expected, _ := new(big.Rat).SetString(text)
		if actual := new(big.Rat).SetFrac64(int64(price), 1e6); actual.Cmp(expected) != 0 {
			t.Fatalf("ParsePrice(%q) returned %d millionths", text, price)
		}
	})
}
