// Package testcheck holds the assertions that the tests of all packages share.
package testcheck

import "testing"

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
