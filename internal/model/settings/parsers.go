package settings

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// restrictRange returns a parser that accepts minimum <= value <= maximum.
func restrictRange[T cmp.Ordered](parse func(string) (T, error), minimum, maximum T) func(string) (T, error) {
	return func(text string) (T, error) {
		value, err := parse(text)
		// The negated form also rejects NaN.
		if inRange := value >= minimum && value <= maximum; err == nil && !inRange {
			err = fmt.Errorf("value is out of range, expected %v to %v", minimum, maximum)
		}
		return value, err
	}
}

func defineBool(definition Definition) Setting[bool] { return define(definition, strconv.ParseBool) }

func defineInt(definition Definition, minimum, maximum int) Setting[int] {
	return define(definition, restrictRange(strconv.Atoi, minimum, maximum))
}

func defineFloat(definition Definition, minimum, maximum float64) Setting[float64] {
	parseFloat := func(text string) (float64, error) { return strconv.ParseFloat(text, 64) }
	return define(definition, restrictRange(parseFloat, minimum, maximum))
}

func defineDuration(definition Definition, minimum time.Duration) Setting[time.Duration] {
	return define(definition, restrictRange(ParseDuration, minimum, maxDuration))
}

func defineBytes(definition Definition) Setting[int64] { return define(definition, ParseStoredBytes) }

const (
	day = 24 * time.Hour
	// maxDuration keeps the sum of a time and a few durations inside int64.
	maxDuration = 3650 * day
)

// ParseDuration accepts the syntax of time.ParseDuration, and whole days ("30d").
func ParseDuration(text string) (time.Duration, error) {
	if count, found := strings.CutSuffix(text, "d"); found {
		dayCount, err := strconv.ParseUint(count, 10, 16)
		if err != nil {
			return 0, fmt.Errorf("parse day count: %w", err)
		}
		if dayCount > uint64(maxDuration/day) {
			return 0, fmt.Errorf("%d days is too long, expected at most %d", dayCount, maxDuration/day)
		}
		return time.Duration(dayCount) * day, nil
	}
	return time.ParseDuration(text)
}

var (
	thousandsSeparatorPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}\.[0-9]{3}([^0-9]|$)`)
	bitUnitPattern            = regexp.MustCompile(`[KMGTPE]i?b$`)
	fractionalBytePattern     = regexp.MustCompile(`\.[0-9]*[1-9][0-9]*\s*[bB]?$`)
	nonzeroPattern            = regexp.MustCompile(`[1-9]`)
)

// ParseBytes accepts a byte count with an optional unit ("50MB", "29KiB"), unless it has two plausible meanings.
func ParseBytes(text string) (int64, error) {
	count, err := ParseStoredBytes(text)
	text = strings.TrimSpace(text)
	switch {
	case err != nil:
		return 0, err
	case thousandsSeparatorPattern.MatchString(text):
		return 0, fmt.Errorf("byte count %q may have a thousands separator, expected a form such as 1500MB or 1.5GB", text)
	case bitUnitPattern.MatchString(text):
		return 0, fmt.Errorf("byte count %q has a unit of bits, expected one that ends in B, such as MB", text)
	case fractionalBytePattern.MatchString(text), count == 0 && nonzeroPattern.MatchString(text):
		return 0, fmt.Errorf("byte count %q is a fraction of a byte, expected a form such as 0.5TB", text)
	default:
		return count, nil
	}
}

// ParseStoredBytes is ParseBytes for the text of a log entry or a configuration file, whose meaning never changes.
// It rounds down, takes a period for a decimal point, and ignores the case of the unit.
func ParseStoredBytes(text string) (int64, error) {
	// humanize drops commas, which would read "1,5MB" as 15 MB.
	if strings.Contains(text, ",") {
		return 0, fmt.Errorf("byte count %q contains a comma, expected a form such as 1.5MB", text)
	}
	count, err := humanize.ParseBytes(text)
	if err != nil || count > math.MaxInt64 {
		return 0, fmt.Errorf("invalid byte count %q, expected a form such as 50MB or 29KiB", text)
	}
	return int64(count), nil
}
