package gateway

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/versity/versitygw/s3api/utils"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

// FuzzChunkFraming checks that the accepted bytes do not depend on the read sizes, and that
// versitygw's decoder does not panic on them.
func FuzzChunkFraming(f *testing.F) {
	f.Add("1\r\na\r\n0\r\nx-amz-checksum-crc32:6Le+Qw==\r\n\r\n", false)
	f.Add("-1;chunk-signature="+strings.Repeat("0", 64)+"\r\nabc", true)
	f.Fuzz(func(t *testing.T, wire string, isSigned bool) {
		newValidator := func() io.Reader {
			return newFramingValidator(newTestBody(strings.NewReader(wire), int64(len(wire))), isSigned)
		}
		accepted, _ := io.ReadAll(newValidator())
		acceptedBytewise, _ := io.ReadAll(iotest.OneByteReader(newValidator()))
		if string(accepted) != string(acceptedBytewise) || !strings.HasPrefix(wire, string(accepted)) {
			t.Errorf("accepted %q, and %q in single bytes, expected one prefix of the input",
				accepted, acceptedBytewise)
		}
		if isSigned {
			decoder, err := utils.NewSignedChunkReader(
				newValidator(), utils.AuthData{}, "", nil, time.Time{}, "", false, 1,
			)
			testcheck.RequireNoError(t, err)
			if _, err := io.ReadAll(decoder); err == nil {
				t.Error("the body was decoded without a valid signature")
			}
		}
	})
}
