package deployment

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestRestoreKeepsRevocationsThatFollowedTheBackup(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	hosts := map[string]string{"a": site.allocateHost()}
	site.runCommand("nimbara cluster init --dir cluster --shards 2 --coordinator a=%s:7100", hosts["a"])
	site.startCoordinators(hosts)
	site.runCommand("nimbara cluster join --dir cluster --role admin --name stolen")
	site.runCommand("nimbara admin backup backup")
	site.runCommand("nimbara admin certificate revoke --role admin --name stolen")
	site.stopService("a")

	err := os.Rename(filepath.Join(site.directory, "cluster"), filepath.Join(site.directory, "lost"))
	testcheck.RequireNoError(t, err)
	site.runCommand("nimbara cluster restore --dir lost --backup backup --output cluster")
	site.startCoordinators(hosts)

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
