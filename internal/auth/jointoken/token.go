// Package jointoken encodes the string with which a storage node joins a cluster.
package jointoken

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"strings"
)

const (
	prefix = "nimbara1_"
	// maxEncodedLength admits several certificates and hundreds of addresses.
	maxEncodedLength = 64 << 10
	checksumSize     = 4
	addressSeparator = ","
)

// ErrMalformed is returned for a string that Encode did not produce.
var ErrMalformed = errors.New("malformed join token")

// Token is everything that a new node needs to reach and trust a cluster.
type Token struct {
	// CoordinatorAddresses has at least one HOST:PORT.
	CoordinatorAddresses []string
	// AuthorityPEM holds the cluster's CA certificates.
	AuthorityPEM []byte
	// Secret is opaque to the node, which sends it in its Join request.
	Secret []byte
}

// Encode returns the token as one word that needs no shell quoting: a prefix and
// the base64url form of three length-prefixed fields and their CRC-32.
func (token Token) Encode() string {
	var certificates []byte
	for block, rest := pem.Decode(token.AuthorityPEM); block != nil; block, rest = pem.Decode(rest) {
		certificates = append(certificates, block.Bytes...)
	}
	addresses := []byte(strings.Join(token.CoordinatorAddresses, addressSeparator))
	var payload []byte
	for _, field := range [][]byte{addresses, certificates, token.Secret} {
		payload = append(binary.AppendUvarint(payload, uint64(len(field))), field...)
	}
	payload = binary.BigEndian.AppendUint32(payload, crc32.ChecksumIEEE(payload))
	return prefix + base64.RawURLEncoding.EncodeToString(payload)
}

// Parse decodes the result of Encode. It ignores white space, which terminals and
// mail programs insert into long words. Its errors never quote the secret.
func Parse(text string) (Token, error) {
	fields, err := decodeFields(text)
	if err != nil {
		return Token{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	token := Token{
		CoordinatorAddresses: strings.Split(string(fields[0]), addressSeparator),
		Secret:               bytes.Clone(fields[2]),
	}
	for _, address := range token.CoordinatorAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return Token{}, fmt.Errorf("%w: coordinator address %q: %w", ErrMalformed, address, err)
		}
	}
	certificates, err := x509.ParseCertificates(fields[1])
	if err != nil {
		return Token{}, fmt.Errorf("%w: CA certificate: %w", ErrMalformed, err)
	}
	if len(certificates) == 0 {
		return Token{}, fmt.Errorf("%w: no CA certificate", ErrMalformed)
	}
	for _, certificate := range certificates {
		token.AuthorityPEM = append(
			token.AuthorityPEM,
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	return token, nil
}

func decodeFields(text string) (fields [3][]byte, err error) {
	if len(text) > maxEncodedLength {
		return fields, fmt.Errorf("length is %d, limit is %d", len(text), maxEncodedLength)
	}
	encoded, found := strings.CutPrefix(strings.Join(strings.Fields(text), ""), prefix)
	if !found {
		return fields, fmt.Errorf("expected prefix %q", prefix)
	}
	payload, err := base64.RawURLEncoding.DecodeString(encoded)
	end := len(payload) - checksumSize
	if err != nil || end < 0 || crc32.ChecksumIEEE(payload[:end]) != binary.BigEndian.Uint32(payload[end:]) {
		return fields, errors.New("checksum mismatch; the token is truncated or mistyped")
	}
	payload = payload[:end]
	for index := range fields {
		length, size := binary.Uvarint(payload)
		if size <= 0 || length > uint64(len(payload)-size) {
			return fields, fmt.Errorf("field %d exceeds the payload", index)
		}
		fields[index] = payload[size : size+int(length)]
		payload = payload[size+int(length):]
	}
	return fields, nil
}
