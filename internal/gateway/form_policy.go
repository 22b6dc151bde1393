package gateway

import (
	"encoding/base64"
	"encoding/json"
	"maps"
	"strings"
	"time"

	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3err"
)

// formPolicy adds two rules of S3 to versitygw's evaluation: an operator may have any case, and a
// condition that allows any content also allows the absence of its field.
type formPolicy struct {
	*auth.POSTPolicy
	// optionalFields has names in lower case.
	optionalFields []string
}

func decodePolicy(encoded string, document any) error {
	decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(strings.TrimSpace(encoded), "="))
	if err != nil {
		return err
	}
	return json.Unmarshal(decoded, document)
}

// parseFormPolicy leaves whatever is malformed to versitygw, which has S3's errors for it.
func parseFormPolicy(encoded string) (policy formPolicy, err error) {
	var document map[string]json.RawMessage
	var conditions []json.RawMessage
	if decodePolicy(encoded, &document) != nil || json.Unmarshal(document["conditions"], &conditions) != nil {
		conditions = nil
	}
	isChanged := false
	for index, condition := range conditions {
		var terms []json.RawMessage
		var operator, field string
		if json.Unmarshal(condition, &terms) != nil || len(terms) != 3 || json.Unmarshal(terms[0], &operator) != nil {
			continue
		}
		lowerOperator := strings.ToLower(operator)
		if lowerOperator == "starts-with" && string(terms[2]) == `""` && json.Unmarshal(terms[1], &field) == nil {
			policy.optionalFields = append(policy.optionalFields, strings.ToLower(strings.TrimPrefix(field, "$")))
		}
		if lowerOperator != operator {
			terms[0] = encodeJSON(lowerOperator)
			conditions[index] = encodeJSON(terms)
			isChanged = true
		}
	}
	if isChanged {
		document["conditions"] = encodeJSON(conditions)
		encoded = base64.StdEncoding.EncodeToString(encodeJSON(document))
	}
	policy.POSTPolicy, err = auth.ParsePOSTPolicyBase64(encoded)
	return policy, err
}

// encodeJSON takes a value that was decoded from JSON, so it cannot fail.
func encodeJSON(value any) json.RawMessage {
	encoded, _ := json.Marshal(value)
	return encoded
}

// parsePolicyTimeCheck returns nil for a malformed policy, which versitygw refuses.
func parsePolicyTimeCheck(policy string) timeCheck {
	var document struct{ Expiration time.Time }
	if decodePolicy(policy, &document) != nil {
		return nil
	}
	return func(now time.Time) error {
		if now.After(document.Expiration) {
			return s3err.InvalidPolicyDocument.PolicyExpired()
		}
		return nil
	}
}

// checkPolicy returns an S3 error unless the policy allows the form in bucket with a file of fileSize bytes.
func (form *uploadForm) checkPolicy(bucket string, fileSize int64) error {
	fields := make(map[string]string)
	for _, name := range form.policy.optionalFields {
		fields[name] = ""
	}
	maps.Copy(fields, form.fields)
	delete(fields, "awsaccesskeyid")
	delete(fields, "signature")
	return form.policy.Evaluate(auth.PostPolicyEvalInput{
		Bucket: bucket, Key: fields["key"], ContentLength: fileSize, Fields: fields,
	})
}
