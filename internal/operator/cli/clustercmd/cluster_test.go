package clustercmd_test

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/cli/clustercmd"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
)

func runCluster(arguments string) error {
	command := clustercmd.NewCommand()
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	return command.Execute()
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func checkError(t *testing.T, action string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s returned %v, expected an error with %q", action, err, expected)
	}
}

// createCluster writes the bundles admin, a, worker and gateway to "cluster" in a new working directory.
func createCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(
		t,
		runCluster("init --dir cluster --shards 1 --coordinator a=host-a:7100 --metrics-listen :9000"),
		runCluster("join --dir cluster --role worker --name worker"),
		runCluster("join --dir cluster --role gateway --name gateway"),
	)
}

func TestBundlesLoadAndKeepSecretsPrivate(t *testing.T) {
	createCluster(t)
	requireNoError(
		t,
		runCluster(
			"join --dir cluster --role gateway --name https --tls-certificate cluster/a/certificate.pem --tls-key cluster/a/certificate.pem",
		),
	)
	coordinator, coordinatorErr := config.LoadCoordinator("cluster/a/nimbara.toml")
	plain, plainErr := config.LoadGateway("cluster/gateway/nimbara.toml")
	secure, secureErr := config.LoadGateway("cluster/https/nimbara.toml")
	requireNoError(t, coordinatorErr, plainErr, secureErr)
	if coordinator.Name != "a" || coordinator.Listen != ":7100" || coordinator.MetricsListen != ":9000" {
		t.Errorf("coordinator %q listens on %q and %q, expected a, :7100 and :9000",
			coordinator.Name, coordinator.Listen, coordinator.MetricsListen)
	}
	if plain.Listen != "127.0.0.1:7180" || secure.Listen != ":7180" || secure.TLSKeyFile == "" {
		t.Errorf("the gateways listen on %q and %q, expected loopback without HTTPS and every interface with it",
			plain.Listen, secure.Listen)
	}
	requireNoError(t, filepath.Walk("cluster", func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s, expected no access for others", path, info.Mode())
		}
		if path == "cluster/a/data" {
			return filepath.SkipDir
		}
		return err
	}))
}

func TestInvalidCommandsChangeNothing(t *testing.T) {
	createCluster(t)
	secretsPath := filepath.Join("cluster", clustersetup.AuthorityFileName)
	before, err := os.ReadFile(secretsPath)
	requireNoError(t, err)
	for arguments, expected := range map[string]string{
		"init --dir cluster --coordinator a=host:1":                                      "expected an empty or new directory",
		"init --dir new --coordinator a=host:1 --coordinator a=host:2":                   "unique NAME",
		"init --dir new --coordinator a=host:1 --coordinator b=host:1":                   "same address",
		"init --dir new --coordinator a=host:71000":                                      "expected HOST:PORT",
		"join --dir cluster --role worker --name worker":                                 "expected an empty or new directory",
		"join --dir cluster --role worker --name ../new":                                 "is invalid",
		"join --dir cluster --role node --name new":                                      "unknown role",
		"join --dir cluster --role coordinator --name new":                               "--address",
		"join --dir cluster --role worker --name new --domain example.com":               "only to a gateway",
		"join --dir cluster --role gateway --name new --tls-certificate x --tls-key key": "no such file",
		"renew --dir cluster --role coordinator --name new":                              "one of the coordinators [a]",
	} {
		checkError(t, arguments, runCluster(arguments), expected)
	}
	after, err := os.ReadFile(secretsPath)
	requireNoError(t, err)
	if string(before) != string(after) {
		t.Errorf("%s has changed", secretsPath)
	}
	for _, path := range []string{"new", "cluster/new"} {
		if _, err := os.Stat(path); err == nil {
			t.Errorf("%s was created", path)
		}
	}
}

func TestRenewalReplacesAnUnusableCertificate(t *testing.T) {
	createCluster(t)
	const configPath, certificatePath = "cluster/worker/nimbara.toml", "cluster/worker/certificate.pem"
	authority, loadErr := clustersetup.LoadAuthority("cluster")
	otherIssuer, otherErr := pki.NewAuthority(time.Now())
	requireNoError(t, loadErr, otherErr)
	issuer := pki.KeyPair{CertificatePEM: []byte(authority.CertificatePEM), KeyPEM: []byte(authority.KeyPEM)}
	for _, test := range []struct {
		issuer   pki.KeyPair
		role     pki.Role
		age      time.Duration
		expected string
	}{
		{issuer, pki.RoleWorker, pki.CertificateLifetime + time.Hour, "certificate has expired"},
		{otherIssuer, pki.RoleWorker, 0, "unknown authority"},
		{issuer, pki.RoleGateway, 0, `has role "gateway", expected "worker"`},
	} {
		pair, err := pki.IssueCertificate(test.issuer, test.role, "worker", time.Now().Add(-test.age))
		requireNoError(t, err, os.WriteFile(certificatePath, append(pair.CertificatePEM, pair.KeyPEM...), 0o600))
		_, err = config.LoadWorker(configPath)
		checkError(t, "LoadWorker", err, test.expected)
	}
	requireNoError(
		t,
		runCluster("renew --dir cluster --role worker --name worker"),
		os.Rename("cluster/worker.pem", certificatePath),
	)
	_, err := config.LoadWorker(configPath)
	requireNoError(t, err)
}

func TestNewCoordinatorTakesTheAddressOfAFormerOne(t *testing.T) {
	createCluster(t)
	requireNoError(t, runCluster("join --dir cluster --role coordinator --name b --address host-a:7100"))
	coordinator, err := config.LoadCoordinator("cluster/b/nimbara.toml")
	requireNoError(t, err)
	if len(coordinator.Members) != 1 || coordinator.Members["b"] != "host-a:7100" {
		t.Errorf("the members are %v, expected only b at host-a:7100", coordinator.Members)
	}
}
