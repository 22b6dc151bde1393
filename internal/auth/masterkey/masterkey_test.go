package masterkey

import (
	"fmt"
	"testing"
)

// The expected values come from an independent implementation of RFC 5869.
func TestSubkeysOfExistingClustersDoNotChange(t *testing.T) {
	for purpose, expected := range map[Purpose]string{
		AccessKeySecrets:   "65c47d4cbb7cee5348e16e6992843cb56c94ecc6301bdcc65fa89a84cf5d8c23",
		OrderRootKey:       "1c33823dfb3eb67dd6b664ba3815814b85e140f3aae44bf1120d96666d17e9ce",
		SegmentKeyWrapping: "56d580c7e23c2111f279cc4f21cb2cea71632747bb910c711a9180bbbf0f748c",
		Tickets:            "48e7f0f7e0d96e8555c80f831ed3e8e7a82e3dc865d9271cdaa3451d7ce46dfa",
	} {
		if actual := fmt.Sprintf("%x", DeriveSubkey([32]byte{1, 2, 3}, purpose)); actual != expected {
			t.Errorf("the subkey for %q is %s, expected %s", purpose, actual, expected)
		}
	}
}
