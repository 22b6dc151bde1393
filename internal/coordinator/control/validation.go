package control

import (
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/controlerror"
)

// maxLifetime keeps the sum of a control time and a lifetime inside int64.
const maxLifetime = 3650 * 24 * time.Hour

var (
	namePattern       = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,127}$`)
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
)

func validateName(description, name string) error {
	if !namePattern.MatchString(name) {
		return newInvalidArgument(
			"%s is %.140q, expected 1 to 128 letters, digits or ._@- that start with a letter or digit",
			description, name,
		)
	}
	return nil
}

// ValidateBucketName applies the S3 naming rules.
func ValidateBucketName(name string) error {
	_, addressErr := netip.ParseAddr(name)
	if !bucketNamePattern.MatchString(name) || strings.Contains(name, "..") || addressErr == nil {
		return fmt.Errorf("bucket name is %.80q, expected 3 to 63 lowercase letters, digits, single dots or hyphens "+
			"that start and end with a letter or digit and are not an IP address: %w", name, controlerror.ErrInvalidBucketName)
	}
	return nil
}

// ValidateNewBucketName also refuses a name that is no host name. Existing buckets may have such names.
func ValidateNewBucketName(name string) error {
	if strings.Contains(name, ".-") || strings.Contains(name, "-.") || strings.HasPrefix(name, "xn--") {
		return fmt.Errorf("bucket name is %.80q, expected no hyphen beside a dot and no prefix xn--: %w",
			name, controlerror.ErrInvalidBucketName)
	}
	// The AWS SDKs send the requests for some of these to other services.
	for _, suffix := range []string{"-s3alias", "--ol-s3", "--op-s3", "--x-s3", "--xa-s3", "--table-s3", ".mrap"} {
		if strings.HasSuffix(name, suffix) {
			return fmt.Errorf("bucket name %.80q has the reserved suffix %s: %w",
				name, suffix, controlerror.ErrInvalidBucketName)
		}
	}
	return ValidateBucketName(name)
}

func validateDuration(description string, nanoseconds int64) error {
	if duration := time.Duration(nanoseconds); duration < 0 || duration > maxLifetime {
		return newInvalidArgument("%s is %s, expected 0 to %s", description, duration, maxLifetime)
	}
	return nil
}

// hasExpired treats an expiresAt of 0 as never.
func hasExpired(expiresAt int64, now clustertime.Time) bool {
	return expiresAt != 0 && int64(now) >= expiresAt
}
