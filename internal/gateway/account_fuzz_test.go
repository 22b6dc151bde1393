package gateway

import "testing"

func FuzzParseKeyScope(f *testing.F) {
	f.Add([]byte(`{"permissions": ["read"], "buckets": ["photos"], "prefix": "a/", "expires": "90d"}`))
	f.Add([]byte(`{"permissions": ["read"], "expires": "-1s"}`))
	f.Add([]byte(`null`))
	f.Fuzz(func(t *testing.T, body []byte) {
		scope, err := parseKeyScope(body)
		if err == nil && (len(scope.Permissions) == 0 || scope.Lifetime < 0) {
			t.Errorf("parseKeyScope(%q) returned %+v, expected permissions and no negative lifetime", body, scope)
		}
	})
}
