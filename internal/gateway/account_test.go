package gateway_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/accesskey"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// callAccount sends an account call with a body unless that is empty.
func (f fixture) callAccount(t *testing.T, name, body string) (status int, response string) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	f.bucket = new("")
	return f.send(t, f.newRequest(t, method, "?nimbara="+name, []byte(body), payloadHeader, computeSHA256([]byte(body))))
}

func decodeAccountCall[Result any](t *testing.T, f *fixture, name, body string) (result Result) {
	t.Helper()
	status, response := f.callAccount(t, name, body)
	if err := json.Unmarshal([]byte(response), &result); status != http.StatusOK || err != nil {
		t.Fatalf("%s returned status %d and %s (%v)", name, status, response, err)
	}
	return result
}

// decodeCommand runs the CLI with a customer's configuration, which has no certificate.
func decodeCommand[Result any](t *testing.T, f *fixture, arguments string) (result Result) {
	t.Helper()
	gateway, err := config.LoadGateway(f.cluster.GetConfigPath("gateway-0"))
	testcheck.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "nimbara.toml")
	testcheck.RequireNoError(t, os.WriteFile(path, fmt.Appendf(nil,
		"coordinators = [%q]\nauthority_file = %q\naccess_key = %q\nsecret_key = %q\n",
		gateway.Coordinators[0], gateway.AuthorityFile, f.key.AccessKey, f.key.SecretKey), 0o600))
	command := f.cluster.NewCommand(t, "nimbara", strings.Fields(arguments+" --json")...)
	command.Env = append(command.Env, config.ClientVariable+"="+path)
	output, err := command.CombinedOutput()
	if err := errors.Join(err, json.Unmarshal(output, &result)); err != nil {
		t.Fatalf("nimbara %s printed %s: %v", arguments, output, err)
	}
	return result
}

func (f *fixture) withCreatedKey(key client.Key) *fixture {
	return f.withKey(client.Credentials{AccessKey: key.AccessKey, SecretKey: key.SecretKey})
}

func testCustomerManagesKeys(t *testing.T, base *fixture) {
	account := strings.ToLower(rand.Text())
	_, err := base.cluster.Admin.CreateAccount(t.Context(), account, admin.AccountLimits{QuotaBytes: 5e9})
	testcheck.RequireNoError(t, err)
	owner := base.withNewKey(t, account, admin.KeyScope{Permissions: accesskey.ListPermissionNames()}).withNewBucket(t)

	teamKey := decodeCommand[client.Key](t, owner, "key create --allow read,write,manage-keys --prefix team/ --expires 2h")
	team := owner.withCreatedKey(teamKey)
	hostKey := decodeAccountCall[client.Key](t, team, "create-key", `{"permissions": ["write"], "prefix": "team/host/"}`)
	checkEqual(t, "inherited expiry", hostKey.ExpiresAt.Sub(teamKey.ExpiresAt).Abs().Minutes() < 1, true)
	host := owner.withCreatedKey(hostKey)
	host.put(t, "team/host/backup", nil)
	checkErrorCode(t, host.tryPut(t, "team/other", nil), "AccessDenied")
	for body, expected := range map[string]int{
		`{"permissions": ["delete"]}`:                                       http.StatusForbidden,
		`{"permissions": ["read"], "prefix": "te"}`:                         http.StatusForbidden,
		`{"permissions": ["read"], "expires": "3h"}`:                        http.StatusForbidden,
		`{"permissions": ["read"], "prefx": "team/a/"}`:                     http.StatusBadRequest,
		`{"permissions": ["read"], "prefix": ""}`:                           http.StatusBadRequest,
		`{"permissions": ["read"], "prefix": null}`:                         http.StatusBadRequest,
		`{"permissions": ["read"], "buckets": null}`:                        http.StatusBadRequest,
		`{"permissions": ["read"], "expires": null}`:                        http.StatusBadRequest,
		`{"permissions": ["read"], "prefix": "team/a/", "Prefix": "team/"}`: http.StatusBadRequest,
		`{"permissions": ["reed"]}`:                                         http.StatusBadRequest,
	} {
		status, _ := team.callAccount(t, "create-key", body)
		checkEqual(t, "status of "+body, status, expected)
	}

	rotation := fmt.Sprintf(`{"access_key": %q, "grace": "0s"}`, hostKey.AccessKey)
	rotated := owner.withCreatedKey(decodeAccountCall[client.Key](t, team, "rotate-key", rotation))
	checkErrorCode(t, host.tryPut(t, "team/host/old", nil), "InvalidAccessKeyId")
	rotated.put(t, "team/host/new", nil)
	checkEqual(t, "keys of the team", len(decodeAccountCall[[]client.Key](t, team, "keys", "")), 3)

	decodeCommand[map[string]string](t, owner, "key revoke "+teamKey.AccessKey)
	rotated.checkGetError(t, "team/host/new", s3.GetObjectInput{}, "InvalidAccessKeyId")
	for _, key := range decodeCommand[[]client.Key](t, owner, "key list") {
		checkEqual(t, "revocation of "+key.AccessKey, key.State == accesskey.Revoked, key.AccessKey != owner.key.AccessKey)
		checkEqual(t, "listed secret", key.SecretKey, "")
	}
	for _, usage := range []client.Usage{
		decodeCommand[client.Usage](t, owner, "usage"), decodeAccountCall[client.Usage](t, owner, "usage", ""),
	} {
		checkEqual(t, "account and quota", fmt.Sprint(usage.Account, usage.QuotaBytes), fmt.Sprint(account, int64(5e9)))
	}
}

func testLeakedKeyCannotBlockItsRevocation(t *testing.T, base *fixture) {
	account := strings.ToLower(rand.Text())
	_, err := base.cluster.Admin.CreateAccount(t.Context(), account, admin.AccountLimits{RequestsPerSecond: 1})
	testcheck.RequireNoError(t, err)
	const scope = `{"permissions": ["read", "manage-keys"]}`
	owner := base.withNewKey(t, account, admin.KeyScope{Permissions: accesskey.ListPermissionNames()})
	manager := owner.withCreatedKey(decodeAccountCall[client.Key](t, owner, "create-key", scope))
	leakedKeys := make([]client.Key, 20)
	for index := range leakedKeys {
		leakedKeys[index] = decodeAccountCall[client.Key](t, manager, "create-key", scope)
	}
	thief := owner.withCreatedKey(leakedKeys[len(leakedKeys)-1])
	for _, key := range leakedKeys {
		testcheck.WaitForSuccess(t, time.Minute, time.Millisecond, func(context.Context) error {
			// The calls are concurrent, because the latency of a loaded machine keeps sequential ones below the rate limit.
			statuses := make([]int, 32)
			var calls sync.WaitGroup
			for index := range statuses {
				calls.Go(func() { statuses[index], _ = thief.callAccount(t, "revoke-key", `{"access_key": "unknown"}`) })
			}
			calls.Wait()
			if !slices.Contains(statuses, http.StatusServiceUnavailable) {
				return fmt.Errorf("the thief's calls have the statuses %d, expected the rate limit", statuses)
			}
			return nil
		})
		status, _ := manager.callAccount(t, "revoke-key", fmt.Sprintf(`{"access_key": %q}`, key.AccessKey))
		checkEqual(t, "status of the revocation", status, http.StatusOK)
	}
}

// testAccountCallsNeedTheirPermission uses a key with the defaults, as every key of an earlier release is.
func testAccountCallsNeedTheirPermission(t *testing.T, f *fixture) {
	f = f.withPermissions(t)
	ownKey := fmt.Sprintf(`{"access_key": %q}`, f.key.AccessKey)
	for name, body := range map[string]string{
		"usage": "", "keys": "", "create-key": `{"permissions": ["read"]}`, "rotate-key": ownKey, "revoke-key": ownKey,
	} {
		status, _ := f.callAccount(t, name, body)
		checkEqual(t, "status of "+name, status, http.StatusForbidden)
	}
}
