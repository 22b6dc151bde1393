package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/nimbara/nimbara/client"
)

const (
	ruleEnabled  = "Enabled"
	ruleDisabled = "Disabled"
	// transitionSizeHeader has no effect without transitions. Terraform requires S3's default in responses.
	transitionSizeHeader  = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultTransitionSize = "all_storage_classes_128K"
)

// The bits of client.LifecycleRule.FilterSyntax. Tools compare a configuration with the one that they wrote.
const (
	syntaxWithoutFilter uint32 = 1 << iota
	syntaxAnd
	syntaxExplicitPrefix
)

type lifecycleDocument struct {
	Rules []lifecycleRule `xml:"Rule"`
}

type lifecycleRule struct {
	ID                             *string
	Prefix                         *string
	Filter                         *lifecycleFilter
	Status                         *string
	Expiration                     *expirationAction
	NoncurrentVersionExpiration    *noncurrentAction
	AbortIncompleteMultipartUpload *abortAction
	Transitions                    []transitionAction `xml:"Transition"`
	NoncurrentTransitions          []transitionAction `xml:"NoncurrentVersionTransition"`
}

type lifecycleFilter struct {
	lifecycleConditions
	And *lifecycleConditions
}

type lifecycleConditions struct {
	Prefix                                    *string
	Tags                                      []tagElement `xml:"Tag"`
	ObjectSizeGreaterThan, ObjectSizeLessThan *int64
}

type tagElement struct{ Key, Value *string }

// lifecycleDate also accepts a day without a time, which s3cmd passes on as typed.
type lifecycleDate struct{ time.Time }

func (date *lifecycleDate) UnmarshalText(text []byte) (err error) {
	if date.Time, err = time.Parse(time.DateOnly, string(text)); err == nil {
		return nil
	}
	return date.Time.UnmarshalText(text)
}

type expirationAction struct {
	Days                      *int32
	Date                      *lifecycleDate
	ExpiredObjectDeleteMarker *bool
}

type noncurrentAction struct{ NoncurrentDays, NewerNoncurrentVersions *int32 }

type abortAction struct{ DaysAfterInitiation *int32 }

type transitionAction struct {
	noncurrentAction
	Days         *int32
	Date         *lifecycleDate
	StorageClass *string
}

func parseLifecycleDocument(body []byte) ([]client.LifecycleRule, error) {
	document, err := parseStrictly[lifecycleDocument](body)
	if err != nil || len(document.Rules) == 0 {
		return nil, cmp.Or[error](err, errMalformedXML)
	}
	rules := make([]client.LifecycleRule, len(document.Rules))
	for index, element := range document.Rules {
		rule := &rules[index]
		rule.ID = getValue(element.ID)
		rule.IsDisabled = getValue(element.Status) == ruleDisabled
		if !rule.IsDisabled && getValue(element.Status) != ruleEnabled {
			return nil, errMalformedXML
		}
		if err := cmp.Or(element.parseFilter(rule), element.parseActions(rule)); err != nil {
			return nil, err
		}
	}
	return rules, nil
}

func (conditions lifecycleConditions) countConditions() int {
	count := len(conditions.Tags)
	for _, isPresent := range []bool{
		conditions.Prefix != nil, conditions.ObjectSizeGreaterThan != nil, conditions.ObjectSizeLessThan != nil,
	} {
		if isPresent {
			count++
		}
	}
	return count
}

func (element lifecycleRule) parseFilter(rule *client.LifecycleRule) error {
	if (element.Prefix == nil) == (element.Filter == nil) {
		return errMalformedXML
	}
	if element.Filter == nil {
		rule.Prefix = *element.Prefix
		rule.FilterSyntax = syntaxWithoutFilter
		return nil
	}
	conditions := element.Filter.lifecycleConditions
	if count := conditions.countConditions(); count > 1 || count == 1 && element.Filter.And != nil {
		return errMalformedXML
	}
	if element.Filter.And != nil {
		conditions = *element.Filter.And
		rule.FilterSyntax = syntaxAnd
	}
	if conditions.Prefix != nil {
		rule.Prefix = *conditions.Prefix
		rule.FilterSyntax |= syntaxExplicitPrefix
	}
	rule.SizeGreaterThan = conditions.ObjectSizeGreaterThan
	rule.SizeLessThan = conditions.ObjectSizeLessThan
	for _, tag := range conditions.Tags {
		rule.Tags = append(rule.Tags, client.Tag{Name: getValue(tag.Key), Value: getValue(tag.Value)})
	}
	return nil
}

func (element lifecycleRule) parseActions(rule *client.LifecycleRule) error {
	expiration := getValue(element.Expiration)
	noncurrent := getValue(element.NoncurrentVersionExpiration)
	abort := getValue(element.AbortIncompleteMultipartUpload)
	isInvalid := func(count *int32) bool { return count != nil && *count <= 0 }
	isInvalidDate := func(date *lifecycleDate) bool {
		return date != nil && (date.IsZero() || !date.Truncate(24*time.Hour).Equal(date.Time))
	}
	transitions := slices.Concat(element.Transitions, element.NoncurrentTransitions)
	switch {
	case slices.ContainsFunc([]*int32{
		expiration.Days, noncurrent.NoncurrentDays, noncurrent.NewerNoncurrentVersions, abort.DaysAfterInitiation,
	}, isInvalid):
		return newArgumentError("A number of days or versions in rule %.64q is not positive.", rule.ID)
	case isInvalidDate(expiration.Date),
		slices.ContainsFunc(transitions, func(transition transitionAction) bool { return isInvalidDate(transition.Date) }):
		return newArgumentError("A date in rule %.64q is not a midnight in UTC.", rule.ID)
	case len(transitions) > 0:
		return newNotImplementedError("A transition to another storage class")
	}
	rule.ExpirationDays = uint32(getValue(expiration.Days))
	rule.ExpirationDate = getValue(expiration.Date).Time
	rule.RemovesDeleteMarkers = expiration.ExpiredObjectDeleteMarker
	// Terraform sends the default of this element beside an age or a date.
	if (expiration.Days != nil || expiration.Date != nil) && !getValue(expiration.ExpiredObjectDeleteMarker) {
		rule.RemovesDeleteMarkers = nil
	}
	rule.NoncurrentDays = uint32(getValue(noncurrent.NoncurrentDays))
	rule.KeptNoncurrentCount = uint32(getValue(noncurrent.NewerNoncurrentVersions))
	rule.AbortUploadDays = uint32(getValue(abort.DaysAfterInitiation))
	return nil
}

func (request *request) setLifecycle(rules []client.LifecycleRule) error {
	request.http.Response.Header.Set(transitionSizeHeader, defaultTransitionSize)
	return request.getClient().SetLifecycle(request.ctx, request.target.bucket, rules)
}

func (request *request) deleteLifecycle() error { return request.setLifecycle(nil) }

func (request *request) describeLifecycle(properties client.BucketProperties) (any, error) {
	if len(properties.LifecycleRules) == 0 {
		return nil, newAPIError(http.StatusNotFound, "NoSuchLifecycleConfiguration",
			"The lifecycle configuration does not exist.")
	}
	request.http.Response.Header.Set(transitionSizeHeader, defaultTransitionSize)
	var document lifecycleDocument
	for _, rule := range properties.LifecycleRules {
		document.Rules = append(document.Rules, formatLifecycleRule(rule))
	}
	return namedDocument{"LifecycleConfiguration", document}, nil
}

func formatLifecycleRule(rule client.LifecycleRule) lifecycleRule {
	element := lifecycleRule{
		ID: &rule.ID, Status: new(ruleEnabled),
		Expiration: omitZero(expirationAction{
			Days: omitZero(int32(rule.ExpirationDays)), Date: omitZero(lifecycleDate{rule.ExpirationDate}),
			ExpiredObjectDeleteMarker: rule.RemovesDeleteMarkers,
		}),
		NoncurrentVersionExpiration: omitZero(noncurrentAction{
			omitZero(int32(rule.NoncurrentDays)), omitZero(int32(rule.KeptNoncurrentCount)),
		}),
		AbortIncompleteMultipartUpload: omitZero(abortAction{omitZero(int32(rule.AbortUploadDays))}),
	}
	if rule.IsDisabled {
		element.Status = new(ruleDisabled)
	}
	conditions := lifecycleConditions{ObjectSizeGreaterThan: rule.SizeGreaterThan, ObjectSizeLessThan: rule.SizeLessThan}
	for _, tag := range rule.Tags {
		conditions.Tags = append(conditions.Tags, tagElement{&tag.Name, &tag.Value})
	}
	if rule.FilterSyntax&syntaxWithoutFilter != 0 && conditions.countConditions() == 0 {
		element.Prefix = &rule.Prefix
		return element
	}
	if rule.Prefix != "" || rule.FilterSyntax&syntaxExplicitPrefix != 0 {
		conditions.Prefix = &rule.Prefix
	}
	element.Filter = &lifecycleFilter{lifecycleConditions: conditions}
	if rule.FilterSyntax&syntaxAnd != 0 || conditions.countConditions() > 1 {
		element.Filter = &lifecycleFilter{And: &conditions}
	}
	return element
}

func (request *request) reportExpiration(expiration client.Expiration) {
	request.setExpirationHeader(formatExpiration(expiration))
}

func (request *request) setExpirationHeader(value string) {
	if value != "" {
		request.http.Response.Header.Set("X-Amz-Expiration", value)
	}
}

// formatExpiration returns the empty string for an object that no rule expires.
func formatExpiration(expiration client.Expiration) string {
	if expiration.Date.IsZero() {
		return ""
	}
	return fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, expiration.Date.Format(http.TimeFormat), url.PathEscape(expiration.RuleID))
}
