package fleet

import (
	"fmt"
	"regexp"
)

// payoutAddressPattern admits IBANs, e-mail addresses, wallet addresses and payment URIs without a query.
var payoutAddressPattern = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9._@:+/-]*)?$`)

const maxPayoutAddressLength = 128

// ValidatePayoutAddress checks only the syntax of address, which may be empty.
func ValidatePayoutAddress(address string) error {
	if len(address) > maxPayoutAddressLength || !payoutAddressPattern.MatchString(address) {
		return fmt.Errorf("payout_address is %.140q, expected at most %d letters, digits or ._@:+/- "+
			"that start with a letter or digit", address, maxPayoutAddressLength)
	}
	return nil
}
