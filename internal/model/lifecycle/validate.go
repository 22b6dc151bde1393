package lifecycle

import (
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/nimbara/nimbara/internal/model/objectlimit"
	"github.com/nimbara/nimbara/internal/model/rpcerror"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// These limits are those of S3.
const (
	maxRuleCount           = 1000
	maxIDLength            = 255
	maxKeptNoncurrentCount = 100
	secondsPerDay          = 24 * 60 * 60
)

// ValidateRules returns rpcerror.ErrInvalidArgument for rules that S3 refuses.
func ValidateRules(rules []*metadatapb.LifecycleRule) error {
	if len(rules) > maxRuleCount {
		return fmt.Errorf("the lifecycle has %d rules, expected at most %d: %w",
			len(rules), maxRuleCount, rpcerror.ErrInvalidArgument)
	}
	usedIDs := make(map[string]bool, len(rules))
	for _, rule := range rules {
		err := errors.Join(validateFilter(rule), validateActions(rule))
		if rule.GetId() == "" || utf8.RuneCountInString(rule.GetId()) > maxIDLength || usedIDs[rule.GetId()] {
			err = fmt.Errorf("expected a unique ID of 1 to %d characters", maxIDLength)
		}
		if err != nil {
			return fmt.Errorf("lifecycle rule %.64q: %w: %w", rule.GetId(), err, rpcerror.ErrInvalidArgument)
		}
		usedIDs[rule.GetId()] = true
	}
	return nil
}

func validateFilter(rule *metadatapb.LifecycleRule) error {
	switch {
	case len(rule.GetPrefix()) > objectlimit.MaxKeySize:
		return fmt.Errorf("the prefix has %d bytes, expected at most %d", len(rule.GetPrefix()), objectlimit.MaxKeySize)
	case len(rule.GetTags()) > objectlimit.MaxTagCount:
		return fmt.Errorf("the filter has %d tags, expected at most %d", len(rule.GetTags()), objectlimit.MaxTagCount)
	case rule.GetSizeGreaterThan() < 0,
		rule.SizeLessThan != nil && rule.GetSizeLessThan() <= rule.GetSizeGreaterThan():
		return errors.New("expected a lower size limit of at least 0, and a larger upper one")
	}
	usedNames := make(map[string]bool)
	for _, tag := range rule.GetTags() {
		if !objectlimit.IsTagSizeValid(tag.GetName(), tag.GetValue()) || usedNames[tag.GetName()] {
			return fmt.Errorf("tag %.64q is empty, too long or repeated", tag.GetName())
		}
		usedNames[tag.GetName()] = true
	}
	return nil
}

func validateActions(rule *metadatapb.LifecycleRule) error {
	expirationCount := 0
	for _, isSet := range []bool{
		rule.GetExpirationDays() != 0, rule.GetExpirationUnixSeconds() != 0, rule.RemovesDeleteMarkers != nil,
	} {
		if isSet {
			expirationCount++
		}
	}
	date := rule.GetExpirationUnixSeconds()
	days := max(rule.GetExpirationDays(), rule.GetNoncurrentDays(), rule.GetAbortUploadDays())
	hasObjectFilter := len(rule.GetTags()) > 0 || rule.SizeGreaterThan != nil || rule.SizeLessThan != nil
	switch {
	case expirationCount > 1:
		return errors.New("an age, a date and the removal of delete markers exclude each other")
	case expirationCount == 0 && rule.GetNoncurrentDays() == 0 && rule.GetAbortUploadDays() == 0:
		return errors.New("it has no action")
	case date < 0 || date > objectlimit.MaxDateUnixSeconds || date%secondsPerDay != 0:
		return fmt.Errorf("the date is %d in Unix time, expected a midnight in UTC between 1970 and 9999", date)
	case days > math.MaxInt32: // S3's documents have no larger number.
		return fmt.Errorf("it has an age of %d days, expected at most %d", days, math.MaxInt32)
	case rule.GetKeptNoncurrentCount() > maxKeptNoncurrentCount:
		return fmt.Errorf("it keeps %d noncurrent versions, expected at most %d",
			rule.GetKeptNoncurrentCount(), maxKeptNoncurrentCount)
	case rule.GetKeptNoncurrentCount() > 0 && rule.GetNoncurrentDays() == 0:
		return errors.New("a number of kept noncurrent versions needs an age of noncurrent versions")
	case hasObjectFilter && (rule.GetAbortUploadDays() > 0 || rule.GetRemovesDeleteMarkers()):
		return errors.New("a filter by tags or size applies to neither uploads nor delete markers")
	default:
		return nil
	}
}
