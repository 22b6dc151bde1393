package deployment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// site runs processes by the commands in docs/deployment.md. Each host is a loopback
// address of its own, so the default ports do not conflict.
type site struct {
	t                          *testing.T
	directory, binaryDirectory string
	// addressFormat has a random part, so that concurrent tests use different addresses.
	addressFormat string
	hostCount     int
	processes     map[string]*exec.Cmd
}

func newSite(t *testing.T) *site {
	return &site{
		t:               t,
		binaryDirectory: devtest.Reserve(t).BinaryDirectory,
		directory:       t.TempDir(),
		processes:       map[string]*exec.Cmd{},
		addressFormat:   fmt.Sprintf("127.%d.%%d.%d", 1+rand.IntN(254), 1+rand.IntN(254)),
	}
}

func (site *site) allocateHost() string {
	site.hostCount++
	return fmt.Sprintf(site.addressFormat, site.hostCount)
}

// newCommand splits commandLine at spaces. Paths in it are relative to site.directory.
func (site *site) newCommand(commandLine string) *exec.Cmd {
	words := strings.Fields(commandLine)
	command := exec.Command(filepath.Join(site.binaryDirectory, words[0]), words[1:]...)
	command.Dir, command.Env = site.directory, append(os.Environ(), "NIMBARA_CONFIG=cluster/admin/nimbara.toml")
	return command
}

func (site *site) runCommand(format string, arguments ...any) []byte {
	site.t.Helper()
	var errorOutput bytes.Buffer
	command := site.newCommand(fmt.Sprintf(format, arguments...))
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		site.t.Fatalf("%s: %v\n%s", command, err, &errorOutput)
	}
	return output
}

func (site *site) startProcess(name, commandLine string) {
	log, err := os.CreateTemp(site.directory, name+"-*.log")
	testcheck.RequireNoError(site.t, err)
	defer log.Close()
	command := site.newCommand(commandLine)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testcheck.RequireNoError(site.t, command.Start())
	site.processes[name] = command
	site.t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait()
		if content, _ := os.ReadFile(log.Name()); site.t.Failed() && !strings.HasPrefix(name, "node") {
			site.t.Logf("log of %s:\n%s", name, content[max(0, len(content)-2000):])
		}
	})
}

// startService starts the bundle name, and restricts a coordinator to the address of its host.
func (site *site) startService(role, name, host string) {
	path := filepath.Join(site.directory, "cluster", name, "nimbara.toml")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(site.t, err)
	content = []byte(
		strings.NewReplacer("':7100'", "'"+host+":7100'", "'127.0.0.1:", "'"+host+":").Replace(string(content)),
	)
	testcheck.RequireNoError(site.t, os.WriteFile(path, content, 0o600))
	site.startProcess(name, fmt.Sprintf("nimbara %s --config cluster/%s/nimbara.toml", role, name))
}

// stopService requires the exit status 0 after SIGTERM.
func (site *site) stopService(name string) {
	testcheck.RequireNoError(site.t, site.processes[name].Process.Signal(syscall.SIGTERM))
	testcheck.RequireNoError(site.t, site.processes[name].Wait())
}
