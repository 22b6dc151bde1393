package devcluster

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/operator/admin"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

// Clients is an operator's connection to a cluster.
type Clients struct {
	Config *config.Client
	Router *router.Router
	Admin  *admin.Client
}

// GetClientConfigPath returns the file for NIMBARA_CONFIG. It has both the admin
// certificate and the account's access key.
func (cluster *Cluster) GetClientConfigPath() string { return cluster.GetConfigPath("admin") }

// GetEnvironmentPath returns the file of "export" lines.
func (cluster *Cluster) GetEnvironmentPath() string { return filepath.Join(cluster.Directory, "env") }

// GetCredentials returns the access key of the account AccountName.
func (cluster *Cluster) GetCredentials() client.Credentials {
	return client.Credentials{AccessKey: cluster.state.AccessKey, SecretKey: cluster.state.SecretKey}
}

// ListEndpoints returns the URL of each gateway.
func (cluster *Cluster) ListEndpoints() ([]string, error) {
	gateways, err := cluster.ListProcesses(RoleGateway)
	var endpoints []string
	for _, gateway := range gateways {
		endpoints = append(endpoints, "http://"+gateway.Address)
	}
	return endpoints, err
}

// ListEnvironment returns the variables of the env file as NAME=VALUE.
func (cluster *Cluster) ListEnvironment() ([]string, error) {
	endpoints, err := cluster.ListEndpoints()
	if err != nil {
		return nil, err
	}
	return []string{
		"AWS_ENDPOINT_URL=" + endpoints[0],
		"AWS_ACCESS_KEY_ID=" + cluster.state.AccessKey,
		"AWS_SECRET_ACCESS_KEY=" + cluster.state.SecretKey,
		"AWS_REGION=" + config.DefaultRegion,
		config.ClientVariable + "=" + cluster.GetClientConfigPath(),
	}, nil
}

// Connect returns an operator's connection, which the caller must close.
func (cluster *Cluster) Connect() (*Clients, error) {
	return NewClients(cluster.GetClientConfigPath())
}

// NewClients is Connect for any cluster, given an operator's configuration file.
func NewClients(configPath string) (*Clients, error) {
	clientConfig, err := config.LoadClientFile(configPath)
	if err != nil {
		return nil, err
	}
	coordinators, err := clientConfig.NewRouter()
	if err != nil {
		return nil, err
	}
	return &Clients{Config: clientConfig, Router: coordinators, Admin: admin.New(coordinators)}, nil
}

// Close closes the connections.
func (clients *Clients) Close() error { return clients.Router.Close() }

// NewClient returns a Go client of the account AccountName, which the caller must close.
func (cluster *Cluster) NewClient() (*client.Client, error) {
	options, err := client.LoadOptionsFile(cluster.GetClientConfigPath())
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

func (cluster *Cluster) writeClientFiles() error {
	var clientConfig config.Client
	if err := tomlfile.Load(cluster.GetClientConfigPath(), &clientConfig); err != nil {
		return err
	}
	clientConfig.AccessKey = cluster.state.AccessKey
	clientConfig.SecretKey = cluster.state.SecretKey
	variables, err := cluster.ListEnvironment()
	var script strings.Builder
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		fmt.Fprintf(&script, "export %s=%s\n", name, quoteShellWord(value))
	}
	return errors.Join(err, tomlfile.Save(cluster.GetClientConfigPath(), clientConfig),
		atomicfile.Write(cluster.GetEnvironmentPath(), []byte(script.String())))
}

var plainShellWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
