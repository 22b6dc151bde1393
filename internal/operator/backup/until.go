package backup

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/settings"
)

// TimeExamples shows the forms that ParseTime accepts.
const TimeExamples = `"2027-01-09 14:30", 2027-01-09T13:30:05Z, 14:30, "yesterday 14:30 UTC" or "15m ago"`

var (
	// timePattern has the day, the time of day and the zone.
	timePattern = regexp.MustCompile(
		`^(\d{4}-\d\d-\d\d|today|yesterday)?[ t]?(\d\d?:\d\d(?::\d\d(?:[.,]\d+)?)?)? ?(z|utc|gmt|[+-]\d\d(?::?\d\d)?)?$`)
	unixTimePattern = regexp.MustCompile(`^@?\d{10}$`)
	unitReplacer    = strings.NewReplacer(" ", "", "seconds", "s", "second", "s", "secs", "s", "sec", "s",
		"minutes", "m", "minute", "m", "mins", "m", "min", "m", "hours", "h", "hour", "h", "days", "d", "day", "d")
)

// ParseTime converts a time that a person has typed. Without a zone it is in that of now, and a time of day
// alone is its last occurrence up to now.
func ParseTime(text string, now time.Time) (time.Time, error) {
	normalized := strings.ToLower(strings.Join(strings.Fields(text), " "))
	instant, isValid := parseRelativeTime(normalized, now)
	if !isValid {
		instant, isValid = parseCalendarTime(normalized, now)
	}
	// These are the forms of date(1) and of HTTP. The name of any other zone is ambiguous.
	for _, layout := range []string{"Mon Jan 2 15:04:05 utc 2006", "Mon, 02 Jan 2006 15:04:05 gmt"} {
		if parsed, err := time.Parse(layout, normalized); err == nil {
			instant = parsed
			isValid = true
		}
	}
	if !isValid || instant.Unix() < 0 {
		return time.Time{}, fmt.Errorf("time is %q, expected a form such as %s", text, TimeExamples)
	}
	return instant, nil
}

func parseRelativeTime(text string, now time.Time) (instant time.Time, isValid bool) {
	if text == "now" {
		return now, true
	}
	if unixTimePattern.MatchString(text) {
		seconds, err := strconv.ParseInt(strings.TrimPrefix(text, "@"), 10, 64)
		return time.Unix(seconds, 0), err == nil
	}
	ageText := strings.TrimSuffix(strings.TrimPrefix(text, "-"), "ago")
	age, err := settings.ParseDuration(unitReplacer.Replace(ageText))
	return now.Add(-age), err == nil && age > 0
}

func parseCalendarTime(text string, now time.Time) (instant time.Time, isValid bool) {
	match := timePattern.FindStringSubmatch(text)
	if match == nil {
		return time.Time{}, false
	}
	day, timeOfDay, zone := match[1], match[2], match[3]
	location, isValid := parseZone(zone, now.Location())
	if !isValid || day == "" && timeOfDay == "" {
		return time.Time{}, false
	}
	now = now.In(location)
	switch day {
	case "yesterday":
		day = now.AddDate(0, 0, -1).Format(time.DateOnly)
	case "today", "":
		day = now.Format(time.DateOnly)
	}
	layout := []string{time.DateOnly + " ", time.DateOnly + " 15:04", time.DateTime}[strings.Count(timeOfDay, ":")]
	instant, err := time.ParseInLocation(layout, day+" "+timeOfDay, location)
	if match[1] == "" && instant.After(now) {
		instant = instant.AddDate(0, 0, -1)
	}
	return instant, err == nil
}

func parseZone(zone string, defaultLocation *time.Location) (location *time.Location, isValid bool) {
	switch zone {
	case "":
		return defaultLocation, true
	case "z", "utc", "gmt":
		return time.UTC, true
	}
	digits := (strings.ReplaceAll(zone, ":", "") + "00")[:len("+0000")]
	parsed, err := time.Parse("-0700", digits)
	_, offset := parsed.Zone()
	return time.FixedZone(zone, offset), err == nil
}
