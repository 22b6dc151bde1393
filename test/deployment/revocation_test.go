package deployment

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

func runAdminJSON[Result any](site *site, arguments string) (result Result) {
	site.t.Helper()
	testcheck.RequireNoError(site.t, json.Unmarshal(site.runCommand("nimbara admin %s --json", arguments), &result))
	return result
}

// accountRevocations maps an account to the commands that follow the backup, and to its state after the restore.
var accountRevocations = map[string]struct {
	commands    []string
	keyState    admin.KeyState
	isSuspended bool
}{
	"revoked":   {[]string{"key revoke KEY"}, admin.KeyRevoked, false},
	"rotated":   {[]string{"key rotate KEY --grace 0s"}, admin.KeyRevoked, false},
	"rotating":  {[]string{"key rotate KEY"}, admin.KeyActive, false},
	"suspended": {[]string{"account suspend suspended"}, admin.KeyActive, true},
	"resumed":   {[]string{"account suspend resumed", "account resume resumed"}, admin.KeyActive, false},
	"deleted":   {[]string{"account delete deleted --yes"}, admin.KeyRevoked, true},
}

func TestRestoreKeepsRevocationsThatFollowedTheBackup(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	hosts := map[string]string{"a": site.allocateHost()}
	site.runCommand("nimbara cluster init --dir cluster --shards 2 --coordinator a=%s:7100", hosts["a"])
	site.startCoordinators(hosts)
	site.runCommand("nimbara cluster join --dir cluster --role admin --name stolen")
	accessKeys := map[string]string{}
	for name := range accountRevocations {
		site.runCommand("nimbara admin account create %s", name)
		accessKeys[name] = runAdminJSON[admin.Key](site, "key create "+name).AccessKey
	}
	token := runAdminJSON[admin.JoinToken](site, "token create")
	site.runCommand("nimbara admin backup backup")
	for name, revocation := range accountRevocations {
		for _, command := range revocation.commands {
			site.runCommand("nimbara admin %s", strings.ReplaceAll(command, "KEY", accessKeys[name]))
		}
	}
	site.runCommand("nimbara admin token revoke %s", token.ID)
	site.runCommand("nimbara admin certificate revoke --role admin --name stolen")
	site.stopService("a")

	err := os.Rename(filepath.Join(site.directory, "cluster"), filepath.Join(site.directory, "lost"))
	testcheck.RequireNoError(t, err)
	site.runCommand("nimbara cluster restore --dir lost --backup backup --output cluster")
	site.startCoordinators(hosts)

	for name, expected := range accountRevocations {
		account := runAdminJSON[admin.AccountDetails](site, "account show "+name)
		if account.Suspended != expected.isSuspended || account.Keys[0].State != expected.keyState {
			t.Errorf("account %s has suspended=%t and a key that is %s, expected %t and %s",
				name, account.Suspended, account.Keys[0].State, expected.isSuspended, expected.keyState)
		}
	}
	if output := site.runCommand("nimbara admin token list"); strings.Contains(string(output), token.ID) {
		t.Errorf("token list printed %q, expected it to omit the revoked token %s", output, token.ID)
	}
	command := site.newCommand("nimbara admin settings")
	command.Env = append(command.Env, "NIMBARA_CONFIG=lost/stolen/nimbara.toml")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "is revoked") {
		t.Errorf("the revoked bundle received %v and %.200q, expected a refusal", err, output)
	}
	const expected = "Generation 1 signs new orders.\nNo other key is accepted.\n"
	if output := site.runCommand("nimbara admin order-key status"); string(output) != expected {
		t.Errorf("order-key status printed %q, expected %q", output, expected)
	}
}
