package deployment

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// requireFailureWithEdit requires the exit status 1 and expectedOutput of commandLine while the file
// at path has newText instead of oldText.
func (site *site) requireFailureWithEdit(path, oldText, newText, commandLine, expectedOutput string) {
	t := site.t
	t.Helper()
	path = filepath.Join(site.directory, path)
	original, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	edited := strings.Replace(string(original), oldText, newText, 1)
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(edited), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), devtest.WaitTimeout)
	defer cancel()
	arguments := site.newCommand(commandLine).Args
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = site.directory
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), expectedOutput) {
		t.Fatalf("%s returned %v and %.2000q, expected status 1 and %q", commandLine, err, output, expectedOutput)
	}
	testcheck.RequireNoError(t, os.WriteFile(path, original, 0o600))
}

func TestDamagedSecretsAreRefused(t *testing.T) {
	t.Parallel()
	const (
		secretsPath    = "cluster/" + clustersetup.AuthorityFileName
		startCommand   = "nimbara coordinator --config cluster/c/nimbara.toml"
		restoreCommand = "nimbara cluster restore --replace --dir cluster --backup backup --output restored"
		joinCommand    = "nimbara cluster join --dir cluster --role coordinator --name d --address 127.0.0.1:7100"
		wrongKeyError  = "the master key is not that of this cluster"
	)
	site := newSite(t)
	hosts, store := site.startCluster([]string{"a", "b", "c"}, 40)
	defer store.Close()
	authority, err := clustersetup.LoadAuthority(filepath.Join(site.directory, "cluster"))
	testcheck.RequireNoError(t, err)
	key := authority.MasterKey
	wrongKey := strings.Repeat("0", len(key))

	site.stopService("c")
	site.requireFailureWithEdit("cluster/c/master.key", key, wrongKey, startCommand, "coordinators have another")
	site.startService("coordinator", "c", hosts["c"])
	site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)
	testcheck.RequireNoError(t, store.CreateBucket(t.Context(), "bucket"))
	devtest.WaitUntil(t, func(ctx context.Context) error { return store.Put(ctx, "bucket", "key", []byte("content")) })
	site.runCommand("nimbara admin backup backup")
	site.runCommand("nimbara admin coordinator wait --timeout %s", devtest.WaitTimeout)

	site.stopService("c")
	site.requireFailureWithEdit("cluster/c/master.key", key, wrongKey, startCommand, wrongKeyError)
	site.requireFailureWithEdit(secretsPath, key, wrongKey, restoreCommand, wrongKeyError)
	site.requireFailureWithEdit(secretsPath, key, key[1:], joinCommand, "expected 64 hexadecimal digits")
	site.requireFailureWithEdit(secretsPath, hosts["a"]+":7100", "", joinCommand, "expected HOST:PORT")
	secrets, err := os.ReadFile(filepath.Join(site.directory, secretsPath))
	testcheck.RequireNoError(t, err)
	site.requireFailureWithEdit(secretsPath, string(secrets), "", joinCommand, "members")
}
