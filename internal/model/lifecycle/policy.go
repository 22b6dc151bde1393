// Package lifecycle validates and evaluates the lifecycle rules of a bucket.
package lifecycle

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

// Policy is the rules of one bucket at one time.
type Policy struct {
	Rules []*metadatapb.LifecycleRule
	// Day is the unit of the rules' ages. Its multiples in Unix time are the midnights.
	Day time.Duration
	// WallTime is one that the majority of the coordinators have reached.
	WallTime    time.Time
	ControlTime clustertime.Time
	// Suspensions are those of the bucket's account. Its owner can then change nothing, so they count toward no age,
	// and postpone each date that was written before them.
	Suspensions []*controlpb.Suspension
	// ToWallTime converts a control time to Unix nanoseconds. It is needed with Suspensions.
	ToWallTime func(controlTime int64) (unixNanos int64)
}

// getUnsuspendedTime returns the part of age.Elapsed in which the account was not suspended. The control time also
// counts the jump of a restore and the outages of a shard, so only the wall clock shows that an older suspension followed the event.
func (policy Policy) getUnsuspendedTime(age Age) time.Duration {
	now := policy.ControlTime
	unsuspendedTime := age.Elapsed
	for _, suspension := range policy.Suspensions {
		endedAt := min(cmp.Or(clustertime.Time(suspension.GetEndedAt()), now), now)
		ageAtEnd := max(age.Elapsed-now.Sub(endedAt), time.Unix(0, policy.ToWallTime(int64(endedAt))).Sub(age.Since))
		unsuspendedTime -= max(0, min(ageAtEnd, endedAt.Sub(clustertime.Time(suspension.GetStartedAt()))))
	}
	return unsuspendedTime
}

// Age is the time since an event, by the wall clock and by the shard's elapsed time. Both must reach a rule's limit.
type Age struct {
	Since   time.Time
	Elapsed time.Duration
}

// getDueTime returns the first midnight after days have passed, as in S3.
func (policy Policy) getDueTime(since time.Time, days uint32) time.Time {
	daySeconds := int64(policy.Day / time.Second)
	return time.Unix((since.Unix()/daySeconds+int64(days)+1)*daySeconds, 0)
}

// hasReached treats 0 days as never.
func (policy Policy) hasReached(age Age, days uint32) bool {
	return days > 0 && int64(policy.getUnsuspendedTime(age)/policy.Day) >= int64(days) &&
		!policy.WallTime.Before(policy.getDueTime(age.Since, days))
}

func (policy Policy) hasPassedDate(rule *metadatapb.LifecycleRule) bool {
	if rule.GetExpirationUnixSeconds() == 0 || policy.WallTime.Unix() < rule.GetExpirationUnixSeconds() {
		return false
	}
	writtenAt := clustertime.Time(rule.GetDateWrittenAt())
	// The control time of this event is known, so its wall time must add no suspension.
	age := Age{Since: time.Unix(0, math.MaxInt64), Elapsed: policy.ControlTime.Sub(writtenAt)}
	controlTime := writtenAt.Add(policy.getUnsuspendedTime(age))
	return controlTime.Milliseconds()/1000 >= rule.GetExpirationControlSeconds()
}

// CountPassedDates returns the number of rules whose date has passed by both clocks.
func (policy Policy) CountPassedDates() (count int) {
	for _, rule := range policy.Rules {
		if policy.hasPassedDate(rule) {
			count++
		}
	}
	return count
}

func matchesKey(rule *metadatapb.LifecycleRule, key string) bool {
	return !rule.GetIsDisabled() && strings.HasPrefix(key, rule.GetPrefix())
}

// matchesObject takes a delete marker for an empty object without tags.
func matchesObject(rule *metadatapb.LifecycleRule, object *metadatapb.Object) bool {
	size := int64(object.GetSize())
	switch {
	case !matchesKey(rule, object.GetKey()),
		rule.SizeGreaterThan != nil && size <= rule.GetSizeGreaterThan(),
		rule.SizeLessThan != nil && size >= rule.GetSizeLessThan():
		return false
	}
	return !slices.ContainsFunc(rule.GetTags(), func(tag *metadatapb.Tag) bool {
		value, isPresent := object.GetAttributes().GetTags()[tag.GetName()]
		return !isPresent || value != tag.GetValue()
	})
}

// IsCurrentExpired reports whether a rule deletes the key of object, which is its current version.
func (policy Policy) IsCurrentExpired(object *metadatapb.Object, age Age) bool {
	return slices.ContainsFunc(policy.Rules, func(rule *metadatapb.LifecycleRule) bool {
		return matchesObject(rule, object) && (policy.hasReached(age, rule.GetExpirationDays()) || policy.hasPassedDate(rule))
	})
}

// IsNoncurrentExpired takes the time since object became noncurrent, and the number of newer noncurrent versions.
func (policy Policy) IsNoncurrentExpired(object *metadatapb.Object, age Age, newerCount uint32) bool {
	return slices.ContainsFunc(policy.Rules, func(rule *metadatapb.LifecycleRule) bool {
		return matchesObject(rule, object) && newerCount >= rule.GetKeptNoncurrentCount() &&
			policy.hasReached(age, rule.GetNoncurrentDays())
	})
}

// IsMarkerExpired reports whether a rule deletes marker once it is the only version of its key.
func (policy Policy) IsMarkerExpired(marker *metadatapb.Object, age Age) bool {
	return slices.ContainsFunc(policy.Rules, func(rule *metadatapb.LifecycleRule) bool {
		return matchesObject(rule, marker) && (rule.GetRemovesDeleteMarkers() ||
			policy.hasReached(age, rule.GetExpirationDays()) || policy.hasPassedDate(rule))
	})
}

// IsUploadExpired reports whether a rule aborts an unfinished upload of key.
func (policy Policy) IsUploadExpired(key string, age Age) bool {
	return slices.ContainsFunc(policy.Rules, func(rule *metadatapb.LifecycleRule) bool {
		return matchesKey(rule, key) && policy.hasReached(age, rule.GetAbortUploadDays())
	})
}

// FindExpiration returns the earliest expiration of object, which is a current version, or nil.
func (policy Policy) FindExpiration(object *metadatapb.Object) (earliest *metadatapb.Expiration) {
	for _, rule := range policy.Rules {
		unixSeconds := rule.GetExpirationUnixSeconds()
		if rule.GetExpirationDays() > 0 {
			unixSeconds = policy.getDueTime(time.Unix(0, object.GetModifiedUnixNanos()), rule.GetExpirationDays()).Unix()
		}
		if unixSeconds != 0 && (earliest == nil || unixSeconds < earliest.GetUnixSeconds()) && matchesObject(rule, object) {
			earliest = &metadatapb.Expiration{UnixSeconds: unixSeconds, RuleId: rule.GetId()}
		}
	}
	return earliest
}

// ExpiresCurrentVersions reports whether IsCurrentExpired can be true.
func (policy Policy) ExpiresCurrentVersions() bool {
	return slices.ContainsFunc(policy.Rules, func(rule *metadatapb.LifecycleRule) bool {
		return !rule.GetIsDisabled() && (rule.GetExpirationDays() > 0 || policy.hasPassedDate(rule))
	})
}

// ExpiresArchivedVersions reports whether IsNoncurrentExpired or IsMarkerExpired can be true.
func (policy Policy) ExpiresArchivedVersions() bool {
	return policy.ExpiresCurrentVersions() || slices.ContainsFunc(policy.Rules, func(rule *metadatapb.LifecycleRule) bool {
		return !rule.GetIsDisabled() && (rule.GetNoncurrentDays() > 0 || rule.GetRemovesDeleteMarkers())
	})
}

// GetCommonPrefix returns a prefix of every key to which a rule applies. It may end within a character.
func (policy Policy) GetCommonPrefix() (prefix string) {
	for index, rule := range policy.Rules {
		if index == 0 {
			prefix = rule.GetPrefix()
		}
		for !strings.HasPrefix(rule.GetPrefix(), prefix) {
			prefix = prefix[:len(prefix)-1]
		}
	}
	return prefix
}

// DependsOnTags reports whether a change of an object's tags can make one of rules apply to it.
func DependsOnTags(rules []*metadatapb.LifecycleRule) bool {
	return slices.ContainsFunc(rules, func(rule *metadatapb.LifecycleRule) bool {
		return !rule.GetIsDisabled() && len(rule.GetTags()) > 0
	})
}
