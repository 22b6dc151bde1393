package gateway

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/rpc/overload"
	"github.com/nimbara/nimbara/internal/rpc/router"
	"github.com/nimbara/nimbara/proto/controlpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// corsTTL is the delay after which another gateway follows a change.
	corsTTL = 2 * time.Second
	// maxCachedCORS configurations of the largest size take 64 MiB.
	maxCachedCORS = 1024
)

// corsCache has the CORS rules of buckets, which a request without a credential needs.
type corsCache struct {
	coordinators *router.Router
	fetches      singleflight.Group
	// gate bounds the lookups in progress, which anyone can cause.
	gate *overload.Gate

	mutex sync.Mutex
	// entries is replaced as a whole at expiry, or when it is full.
	entries map[string][]*metadatapb.CorsRule
	expiry  time.Time
}

func newCORSCache(coordinators *router.Router) *corsCache {
	return &corsCache{coordinators: coordinators, gate: newGate(minPermitCount)}
}

func (cache *corsCache) getRules(ctx context.Context, bucket string) ([]*metadatapb.CorsRule, error) {
	cache.mutex.Lock()
	if time.Now().After(cache.expiry) || len(cache.entries) >= maxCachedCORS {
		cache.entries = make(map[string][]*metadatapb.CorsRule)
		cache.expiry = time.Now().Add(corsTTL)
	}
	entries := cache.entries
	rules, isCached := entries[bucket]
	cache.mutex.Unlock()
	if isCached {
		return rules, nil
	}
	fetched, err, _ := cache.fetches.Do(bucket, func() (any, error) {
		rules, err := cache.fetchRules(ctx, bucket)
		if err == nil {
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			entries[bucket] = rules
		}
		return rules, err
	})
	return fetched.([]*metadatapb.CorsRule), err
}

func (cache *corsCache) fetchRules(ctx context.Context, bucket string) ([]*metadatapb.CorsRule, error) {
	releasePermit, err := cache.gate.AcquirePermit(ctx, true)
	if err != nil {
		return nil, errSlowDown
	}
	defer releasePermit()
	ctx, cancel := context.WithTimeout(ctx, credentialFetchTimeout)
	defer cancel()
	cors, err := router.CallAny(ctx, cache.coordinators,
		func(ctx context.Context, connection grpc.ClientConnInterface) (*metadatapb.Cors, error) {
			return controlpb.NewCredentialsClient(connection).GetCors(ctx, &controlpb.GetCorsRequest{BucketName: bucket})
		})
	if status.Code(err) == codes.Unimplemented {
		return nil, nil // No bucket has rules while a coordinator has feature version 3.
	}
	return cors.GetRules(), err
}

// expireEntries follows a change through this gateway.
func (cache *corsCache) expireEntries(bucket string) {
	cache.fetches.Forget(bucket)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.expiry = time.Time{}
}

// matchesPattern takes a pattern with at most one "*".
func matchesPattern(pattern, value string) bool {
	prefix, suffix, hasWildcard := strings.Cut(pattern, "*")
	if !hasWildcard {
		return value == pattern
	}
	remainder, hasPrefix := strings.CutPrefix(value, prefix)
	return hasPrefix && strings.HasSuffix(remainder, suffix)
}

// findCORSRule returns the first rule that allows origin, method and each of headers, which are in lower case.
func findCORSRule(rules []*metadatapb.CorsRule, origin, method string, headers []string) *metadatapb.CorsRule {
	for _, rule := range rules {
		matchesOrigin := func(pattern string) bool { return matchesPattern(pattern, origin) }
		isRefused := func(header string) bool {
			return !slices.ContainsFunc(rule.GetAllowedHeaders(), func(pattern string) bool {
				return matchesPattern(strings.ToLower(pattern), header)
			})
		}
		if slices.ContainsFunc(rule.GetAllowedOrigins(), matchesOrigin) && slices.Contains(rule.GetAllowedMethods(), method) &&
			!slices.ContainsFunc(headers, isRefused) {
			return rule
		}
	}
	return nil
}

// allowOrigin sets the response's CORS headers if a rule allows the request's origin to use method and headers.
func (request *request) allowOrigin(method string, headers []string) error {
	// The lookup is shared between requests, so it does not end with this one's connection.
	rules, err := request.filter.corsRules.getRules(request.filter.ctx, request.target.bucket)
	if err != nil || len(rules) == 0 {
		return cmp.Or[error](err, s3err.GetAPIError(s3err.ErrCORSIsNotEnabled))
	}
	response := &request.http.Response.Header
	response.Set("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	origin := request.getHeader("Origin")
	rule := findCORSRule(rules, origin, method, headers)
	if rule == nil {
		return s3err.GetAPIError(s3err.ErrCORSForbidden)
	}
	if slices.Contains(rule.GetAllowedOrigins(), "*") {
		response.Set("Access-Control-Allow-Origin", "*")
	} else {
		response.Set("Access-Control-Allow-Origin", origin)
		response.Set("Access-Control-Allow-Credentials", "true")
	}
	for name, values := range map[string][]string{
		"Access-Control-Allow-Methods":  rule.GetAllowedMethods(),
		"Access-Control-Allow-Headers":  headers,
		"Access-Control-Expose-Headers": rule.GetExposedHeaders(),
	} {
		if len(values) > 0 {
			response.Set(name, strings.Join(values, ", "))
		}
	}
	if rule.MaxAgeSeconds != nil {
		response.Set("Access-Control-Max-Age", strconv.Itoa(int(rule.GetMaxAgeSeconds())))
	}
	return nil
}

// answerPreflight needs no credential, because a browser sends none.
func (request *request) answerPreflight() error {
	method := request.getHeader("Access-Control-Request-Method")
	switch {
	case request.getHeader("Origin") == "":
		return s3err.GetAPIError(s3err.ErrMissingCORSOrigin)
	case method == "" || !auth.CORSHTTPMethod(method).IsValid():
		return s3err.GetInvalidCORSMethodErr(cmp.Or(method, "null"))
	}
	requested, err := auth.ParseCORSHeaders(request.getJoinedHeader("Access-Control-Request-Headers"))
	if err != nil {
		return err
	}
	var headers []string
	for _, header := range requested {
		headers = append(headers, header.ToLower())
	}
	return request.convertError(request.allowOrigin(method, headers))
}

// addCORSHeaders completes the response to any other request. Without the headers, a browser hides it from its page.
func (request *request) addCORSHeaders() {
	if request.target.bucket != "" && !request.http.IsOptions() && request.getHeader("Origin") != "" {
		_ = request.allowOrigin(string(request.http.Method()), nil)
	}
}

type corsDocument struct {
	Rules []corsRule `xml:"CORSRule"`
}

type corsRule struct {
	ID                                                        *string
	AllowedOrigin, AllowedMethod, AllowedHeader, ExposeHeader []string
	MaxAgeSeconds                                             *int32
}

// validate gives S3's errors for what a coordinator would refuse.
func (rule corsRule) validate() error {
	converted := auth.CORSRule{
		AllowedOrigins: convertStrings[auth.CORSOrigin](rule.AllowedOrigin),
		AllowedMethods: convertStrings[auth.CORSHTTPMethod](rule.AllowedMethod),
		AllowedHeaders: convertStrings[auth.CORSHeader](rule.AllowedHeader),
		ExposeHeaders:  convertStrings[auth.CORSHeader](rule.ExposeHeader),
	}
	return converted.Validate()
}

func convertStrings[Text ~string](values []string) (converted []Text) {
	for _, value := range values {
		converted = append(converted, Text(value))
	}
	return converted
}

func parseCORSDocument(body []byte) (rules []client.CORSRule, err error) {
	document, err := parseStrictly[corsDocument](body)
	if err != nil || len(document.Rules) == 0 {
		return nil, cmp.Or[error](err, errMalformedXML)
	}
	for _, rule := range document.Rules {
		if err := rule.validate(); err != nil {
			return nil, err
		}
		rules = append(rules, client.CORSRule{
			ID: getValue(rule.ID), AllowedOrigins: rule.AllowedOrigin, AllowedMethods: rule.AllowedMethod,
			AllowedHeaders: rule.AllowedHeader, ExposedHeaders: rule.ExposeHeader, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	return rules, nil
}

func (request *request) setCORS(rules []client.CORSRule) error {
	defer request.filter.corsRules.expireEntries(request.target.bucket)
	return request.getClient().SetCORS(request.ctx, request.target.bucket, rules)
}

func (request *request) deleteCORS() error { return request.setCORS(nil) }

func (*request) describeCORS(properties client.BucketProperties) (any, error) {
	if len(properties.CORSRules) == 0 {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
	}
	var document corsDocument
	for _, rule := range properties.CORSRules {
		document.Rules = append(document.Rules, corsRule{
			ID: omitZero(rule.ID), AllowedOrigin: rule.AllowedOrigins, AllowedMethod: rule.AllowedMethods,
			AllowedHeader: rule.AllowedHeaders, ExposeHeader: rule.ExposedHeaders, MaxAgeSeconds: rule.MaxAgeSeconds,
		})
	}
	return namedDocument{"CORSConfiguration", document}, nil
}
