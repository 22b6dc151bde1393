package backup

import (
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/operator/backup/archive"
)

// testNow is 13:00 in UTC.
var testNow = time.Date(2027, 1, 9, 15, 0, 0, 0, time.FixedZone("local", 2*60*60))

func TestParseTimeAcceptsCommonForms(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-01-08T10:11:12.345Z":      "2027-01-08T10:11:12.345Z",
		"2027-01-08T10:11:12+01:00":     "2027-01-08T09:11:12.000Z",
		"2027-01-08 10:11:12 -0530":     "2027-01-08T15:41:12.000Z",
		"2027-01-08 10:11:12+01":        "2027-01-08T09:11:12.000Z",
		" 2027-01-08   10:11  utc ":     "2027-01-08T10:11:00.000Z",
		"2027-01-08 10:11":              "2027-01-08T08:11:00.000Z",
		"2027-01-08":                    "2027-01-07T22:00:00.000Z",
		"9:30":                          "2027-01-09T07:30:00.000Z",
		"14:30:05":                      "2027-01-09T12:30:05.000Z",
		"14:30 UTC":                     "2027-01-08T14:30:00.000Z",
		"today 16:00":                   "2027-01-09T14:00:00.000Z",
		"Yesterday 14:30":               "2027-01-08T12:30:00.000Z",
		"now":                           "2027-01-09T13:00:00.000Z",
		"15m ago":                       "2027-01-09T12:45:00.000Z",
		"-90s":                          "2027-01-09T12:58:30.000Z",
		"1 hour 5 minutes ago":          "2027-01-09T11:55:00.000Z",
		"2 days ago":                    "2027-01-07T13:00:00.000Z",
		"@1799499600":                   "2027-01-09T13:00:00.000Z",
		"Sat Jan  9 12:30:05 UTC 2027":  "2027-01-09T12:30:05.000Z",
		"Sat, 09 Jan 2027 12:30:05 GMT": "2027-01-09T12:30:05.000Z",
	} {
		if actual, err := ParseTime(text, testNow); err != nil || archive.FormatTime(actual) != expected {
			t.Errorf("ParseTime(%q) returned %s and %v, expected %s", text, archive.FormatTime(actual), err, expected)
		}
	}
}

func TestParseTimeRefusesAmbiguousForms(t *testing.T) {
	for _, text := range []string{
		"", "ago", "utc", "15", "0", "01/09/2027", "14:30 EST", "25:00", "2027-02-30", "2:30 pm", "--5m", "0001-01-01",
		"Sat Jan  9 12:30:05 CET 2027",
	} {
		if actual, err := ParseTime(text, testNow); err == nil {
			t.Errorf("ParseTime(%q) returned %s, expected an error", text, actual)
		}
	}
}

func FuzzParseTime(f *testing.F) {
	for _, text := range []string{"2027-01-08T10:11:12.345+01:00", "yesterday 9:30 utc", "2 days ago", "@1799499600"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		instant, err := ParseTime(text, testNow)
		if err != nil || instant.UTC().Year() > 9999 {
			return
		}
		printed := archive.FormatTime(instant)
		if parsed, err := ParseTime(printed, testNow); err != nil || !parsed.Equal(instant.Truncate(time.Millisecond)) {
			t.Errorf("ParseTime(%q) returned %s and %v, expected %s", printed, parsed, err, instant)
		}
	})
}
