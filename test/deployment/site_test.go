package deployment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
	"github.com/nimbara/nimbara/internal/operator/devcluster/devtest"
)

// site runs processes by the commands in docs/deployment.md. Each host is a loopback
// address of its own, so the default ports do not conflict.
type site struct {
	t                          *testing.T
	directory, binaryDirectory string
	// addressFormat differs between all sites of this process.
	addressFormat string
	hostCount     int
	processes     map[string]*exec.Cmd
}

var (
	// firstSiteIndex separates the addresses of concurrent test processes.
	firstSiteIndex = rand.Int64N(1 << 32)
	siteCount      atomic.Int64
)

// newSite is for a cluster with a few nodes and no traffic.
func newSite(t *testing.T) *site { return newSiteWithLaunch(t, devtest.ReserveSmall(t)) }

// newFleetSite is for a cluster that stores objects.
func newFleetSite(t *testing.T) *site { return newSiteWithLaunch(t, devtest.Reserve(t)) }

func newSiteWithLaunch(t *testing.T, launch devcluster.Launch) *site {
	const octetCount = 254
	siteIndex := (firstSiteIndex + siteCount.Add(1)) % (octetCount * octetCount)
	return &site{
		t:               t,
		binaryDirectory: launch.BinaryDirectory,
		directory:       t.TempDir(),
		processes:       map[string]*exec.Cmd{},
		addressFormat:   fmt.Sprintf("127.%d.%%d.%d", 1+siteIndex/octetCount, 1+siteIndex%octetCount),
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
