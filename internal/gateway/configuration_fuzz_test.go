package gateway

import (
	"encoding/base64"
	"encoding/xml"
	"io"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/versity/versitygw/auth"
)

const lifecycleRuleFormat = "<L><Rule><Status>Enabled</Status><Expiration><Days>1</Days></Expiration>%s</Rule></L>"

func newLifecycleDocument(elements string) []byte {
	return []byte(strings.Replace(lifecycleRuleFormat, "%s", elements, 1))
}

// Each of these would otherwise become a rule for more objects than its author meant.
func TestAmbiguousLifecycleFiltersAreRefused(t *testing.T) {
	for _, elements := range []string{
		"",
		"<Filter>logs/</Filter>",
		"<Filter><prefix>logs/</prefix></Filter>",
		"<Filter><Suffix>.log</Suffix></Filter>",
		"<Filter><Prefix>logs/</Prefix><Prefix></Prefix></Filter>",
		"<Filter><Prefix>logs/</Prefix></Filter><Filter/>",
		"<Filter><Prefix><Value>logs/</Value></Prefix></Filter>",
		"<Filter><Prefix>logs/</Prefix><And/></Filter>",
		"<Filter><And><And><Prefix>logs/</Prefix></And></And></Filter>",
		"<Prefix>logs/</Prefix><Filter/>",
	} {
		if rules, err := parseLifecycleDocument(newLifecycleDocument(elements)); err == nil {
			t.Errorf("%q gave the rules %+v, expected an error", elements, rules)
		}
	}
}

func TestLifecycleDateMayOmitItsTime(t *testing.T) {
	const format = "<L><Rule><Status>Enabled</Status><Filter/><Expiration><Date>%s</Date></Expiration></Rule></L>"
	expected := time.Date(2040, time.January, 2, 0, 0, 0, 0, time.UTC)
	for date, isValid := range map[string]bool{
		"2040-01-02": true, "2040-01-02T00:00:00.000Z": true, "2040-01-02T01:00:00Z": false, "20400102": false, "": false,
	} {
		rules, err := parseLifecycleDocument([]byte(strings.Replace(format, "%s", date, 1)))
		if (err == nil) != isValid || isValid && !rules[0].ExpirationDate.Equal(expected) {
			t.Errorf("the date %q gave %+v and %v, expected validity %t", date, rules, err, isValid)
		}
	}
}

func FuzzParseLifecycleDocument(f *testing.F) {
	for _, elements := range []string{
		"<Filter/>", "<Prefix>a</Prefix>", "<Filter><Prefix/></Filter><ID>a&amp;b</ID>",
		"<Filter><And><Tag><Key>a</Key><Value/></Tag><ObjectSizeLessThan>9</ObjectSizeLessThan></And></Filter>",
		"<Filter/><NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays></NoncurrentVersionExpiration>",
	} {
		if _, err := parseLifecycleDocument(newLifecycleDocument(elements)); err != nil {
			f.Fatalf("%q: %v", elements, err)
		}
		f.Add(newLifecycleDocument(elements))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		rules, err := parseLifecycleDocument(body)
		if err != nil {
			return
		}
		var document lifecycleDocument
		for _, rule := range rules {
			document.Rules = append(document.Rules, formatLifecycleRule(rule))
		}
		encoded, encodingError := xml.Marshal(namedDocument{"L", document})
		reparsed, err := parseLifecycleDocument(encoded)
		if encodingError != nil || err != nil || !reflect.DeepEqual(reparsed, rules) {
			t.Errorf("%s gave %+v (errors %v and %v), expected %+v", encoded, reparsed, encodingError, err, rules)
		}
	})
}

func FuzzParseConfigurationDocuments(f *testing.F) {
	f.Add([]byte("<R><Mode>COMPLIANCE</Mode><RetainUntilDate>2030-01-01T00:00:00Z</RetainUntilDate></R>"))
	f.Add([]byte("<C><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention><Mode>GOVERNANCE</Mode>" +
		"<Days>1</Days></DefaultRetention></Rule></C>"))
	f.Add([]byte("<C><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></C>"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if retention, err := parseRetentionDocument(body); err == nil && retention.Mode == "" && countNodes(body) != 1 {
			t.Errorf("%q removes a retention, expected that only of an empty document", body)
		}
		lock, err := parseObjectLockDocument(body)
		if err == nil && (lock.DefaultMode == "") != (lock.DefaultDays+lock.DefaultYears == 0) {
			t.Errorf("%q gave %+v, expected a mode exactly with a period", body, lock)
		}
		_, _ = parseLegalHoldDocument(body)
		_, _ = parseCORSDocument(body)
		_, _ = parseEncryptionDocument(body)
		_, _ = parseOwnershipDocument(body)
		_, _ = parsePublicAccessDocument(body)
	})
}

func FuzzParseForm(f *testing.F) {
	f.Add("--b\r\nContent-Disposition: form-data; name=key\r\n\r\n${filename}\r\n" +
		"--b\r\nContent-Disposition: form-data; name=file; filename=a\r\n\r\ncontent\r\n--b--\r\n")
	f.Fuzz(func(t *testing.T, body string) {
		form, err := parseForm("multipart/form-data; boundary=b", strings.NewReader(body))
		if err != nil {
			return
		}
		_, _ = form.toHeaders()
		parsePolicyTimeCheck(form.fields["policy"])
		_, _ = parseFormSignature(form.fields, "region")
		content, err := io.ReadAll(form.file)
		if err == nil && len(content) > 0 && !strings.Contains(body, string(content)+"\r\n--b") &&
			!strings.Contains(body, string(content)+"\n--b") {
			t.Errorf("the file %q of %q is complete, expected a boundary after it", content, body)
		}
	})
}

func FuzzParseFormPolicy(f *testing.F) {
	f.Add(`{"expiration": "2999-01-01T00:00:00Z", "conditions": [{"bucket": "b"}, ["Starts-With", "$a", ""]]}`)
	f.Add(`{"expiration": "2999-01-01T00:00:00Z", "conditions": [["eq", "$bucket", "b"], ["content-length-range", 0, 1]]}`)
	f.Fuzz(func(t *testing.T, document string) {
		encoded := base64.StdEncoding.EncodeToString([]byte(document))
		policy, err := parseFormPolicy(encoded)
		if expected, libraryError := auth.ParsePOSTPolicyBase64(encoded); libraryError == nil &&
			(err != nil || !reflect.DeepEqual(policy.POSTPolicy, expected)) {
			t.Errorf("parseFormPolicy(%q) returned %v with error %v, expected versitygw's %v", document, policy, err, expected)
		}
	})
}
