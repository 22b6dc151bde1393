package client

import (
	"fmt"
	"strings"
	"testing"
)

func TestFormattingRevealsNoSecretKey(t *testing.T) {
	credentials := Credentials{AccessKey: "access", SecretKey: "confidential"}
	client := startFakeCluster(t, 0).newClient(t).WithCredentials(credentials)
	for _, value := range []any{credentials, Options{Credentials: credentials}, client} {
		if text := fmt.Sprintf("%v %+v %#v", value, value, value); strings.Contains(text, credentials.SecretKey) {
			t.Errorf("a %T is formatted as %s, expected no secret key", value, text)
		}
	}
}
