package storagenode_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/node/storagenode"
	"github.com/nimbara/nimbara/internal/node/storagenode/nodetest"
)

func TestInitRefusesInvalidConfigAndCreatesNothing(t *testing.T) {
	valid := storagenode.Config{
		JoinToken:  nodetest.NewNetwork(t, 1).Token,
		Address:    "node.example.test:7777",
		Allocation: "1TB",
	}
	for expected, change := range map[string]func(*storagenode.Config){
		"join_token":        func(config *storagenode.Config) { config.JoinToken = config.JoinToken[:100] },
		"is not HOST:PORT":  func(config *storagenode.Config) { config.Address = "node.example.test" },
		"has no host":       func(config *storagenode.Config) { config.Address = "0.0.0.0:7777" },
		"1 to 65535":        func(config *storagenode.Config) { config.ListenAddress = ":70000" },
		"is not a loopback": func(config *storagenode.Config) { config.StatusAddress = ":7778" },
		"at least 16MiB":    func(config *storagenode.Config) { config.Allocation = "500" },
		"contains a comma":  func(config *storagenode.Config) { config.Allocation = "1,5TB" },
		"at least 250kB":    func(config *storagenode.Config) { config.SendLimit = "100kB" },
	} {
		config, dataDirectory := valid, filepath.Join(t.TempDir(), "node")
		change(&config)
		if _, err := storagenode.Init(dataDirectory, config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Init returned %v, expected an error containing %q", err, expected)
		}
		if _, err := os.Stat(dataDirectory); err == nil {
			t.Errorf("Init created the directory despite the error %q", expected)
		}
	}
}

func TestInitNeverReplacesIdentity(t *testing.T) {
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	config, err := storagenode.LoadConfig(node.DataDirectory)
	testcheck.RequireNoError(t, err)
	if _, err := storagenode.Init(node.DataDirectory, config); !errors.Is(err, storagenode.ErrAlreadyInitialized) {
		t.Fatalf("second Init returned %v, expected %v", err, storagenode.ErrAlreadyInitialized)
	}
	if id, err := storagenode.LoadNodeID(node.DataDirectory); id != node.ID {
		t.Fatalf("identity is %s with error %v, expected %s", id, err, node.ID)
	}
}

func TestConfigAcceptsWindowsTextAndNamesUnknownKeys(t *testing.T) {
	node := nodetest.NewNetwork(t, 1).InitNode(t)
	path := filepath.Join(node.DataDirectory, "node.toml")
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	edited := "\uFEFF" + strings.ReplaceAll(string(content), "\n", "\r\n")
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(edited), 0o600))
	if config, err := storagenode.LoadConfig(node.DataDirectory); config.Address != node.Address {
		t.Fatalf("address is %q with error %v, expected %q", config.Address, err, node.Address)
	}
	testcheck.RequireNoError(t, os.WriteFile(path, []byte(edited+"capacity = '2TB'\r\n"), 0o600))
	_, err = storagenode.LoadConfig(node.DataDirectory)
	if err == nil || !strings.Contains(err.Error(), `"capacity"`) {
		t.Fatalf("LoadConfig returned %v, expected an error that names the key", err)
	}
}
