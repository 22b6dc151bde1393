package jointoken

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
)

func newToken(t testing.TB) Token {
	authority, err := pki.NewAuthority(time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return Token{
		CoordinatorAddresses: []string{"a.example.test:7000", "[::1]:7000"},
		AuthorityPEM:         authority.CertificatePEM,
		Secret:               []byte("secret"),
	}
}

func TestParseAcceptsWrappedToken(t *testing.T) {
	expected := newToken(t)
	encoded := expected.Encode()
	actual, err := Parse(" " + encoded[:80] + "\r\n" + encoded[80:] + "\n")
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("Parse returned %+v and error %v, expected %+v", actual, err, expected)
	}
}

func TestParseRejectsIncompleteToken(t *testing.T) {
	token := newToken(t)
	encoded := token.Encode()
	inputs := []string{
		Token{AuthorityPEM: token.AuthorityPEM}.Encode(),
		Token{CoordinatorAddresses: token.CoordinatorAddresses}.Encode(),
	}
	for length := range len(encoded) {
		inputs = append(inputs, encoded[:length])
	}
	for _, input := range inputs {
		if _, err := Parse(input); !errors.Is(err, ErrMalformed) {
			t.Fatalf("Parse(%q) returned %v, expected %v", input, err, ErrMalformed)
		}
	}
}

// FuzzParse adds a valid checksum, so that the fields are parsed.
func FuzzParse(f *testing.F) {
	payload, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(newToken(f).Encode(), prefix))
	f.Add(payload[:len(payload)-checksumSize])
	f.Fuzz(func(t *testing.T, payload []byte) {
		payload = binary.BigEndian.AppendUint32(payload[:len(payload):len(payload)], crc32.ChecksumIEEE(payload))
		token, err := Parse(prefix + base64.RawURLEncoding.EncodeToString(payload))
		if err != nil {
			return
		}
		if reparsed, err := Parse(token.Encode()); err != nil || !reflect.DeepEqual(reparsed, token) {
			t.Fatalf("encoding and parsing %+v gave %+v and error %v", token, reparsed, err)
		}
	})
}
