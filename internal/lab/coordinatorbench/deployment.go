// Package coordinatorbench measures real, replicated coordinators under the load of a
// simulated fleet. Each step is a command of its own, so that the steps can run on
// separate machines that share a copy of the deployment directory; RunLocal runs all
// of them on one machine. docs/sizing.md describes the method.
package coordinatorbench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/nimbara/nimbara/internal/auth/masterkey"
	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/lab/coordinatorbench/dataset"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/clustersetup"
	"github.com/nimbara/nimbara/internal/replication"
	"github.com/nimbara/nimbara/internal/rpc/router"
)

const planFileName = "benchmark.toml"

// baseSettings are the only differences from the production defaults.
var baseSettings = map[string]string{
	// The simulated nodes share a few private addresses.
	settings.NodeAllowPrivateAddresses.GetName(): "true",
	settings.PlacementDistinctSubnets.GetName():  "false",
	// The queue is measured from the detection of the loss.
	settings.RepairOfflineGrace.GetName(): "0s",
	// The dataset has segments below the background threshold, and no worker repairs them.
	settings.RepairBackgroundThreshold.GetName(): "0",
	// MeasureCollection starts the first cycle.
	settings.GCPaused.GetName(): "true",
}

// Plan describes a deployment.
type Plan struct {
	dataset.Shape
	ShardCount   int `toml:"shard_count"`
	ReplicaCount int `toml:"replica_count"`
	// ChangesPerSecond is the rate at which the nodes of the whole fleet change state.
	ChangesPerSecond float64 `toml:"changes_per_second"`
	// Addresses has the HOST:PORT of each coordinator. Its metrics use the next port.
	Addresses []string `toml:"addresses"`
	// ListenHost, if not empty, is the address that coordinators bind.
	ListenHost string            `toml:"listen_host"`
	Settings   map[string]string `toml:"settings"`
}

// Deployment is a directory with a Plan, the cluster's secrets and one bundle per role.
type Deployment struct {
	Plan
	Directory string
	Dataset   dataset.Dataset
	authority *clustersetup.Authority
}

func getCoordinatorName(index int) string { return fmt.Sprintf("coordinator-%02d", index) }

func getMetricsAddress(address string) (string, error) {
	host, port, splitErr := net.SplitHostPort(address)
	portNumber, err := strconv.ParseUint(port, 10, 16)
	if splitErr != nil || err != nil {
		return "", fmt.Errorf("coordinator address is %q, expected HOST:PORT", address)
	}
	return net.JoinHostPort(host, strconv.FormatUint(portNumber+1, 10)), nil
}

// Prepare writes the deployment of plan into directory, which must be empty or new.
func Prepare(directory string, plan Plan) error {
	if !(plan.ChangesPerSecond >= 0) {
		return fmt.Errorf("--churn is %v, expected at least 0", plan.ChangesPerSecond)
	}
	overrides := maps.Clone(baseSettings)
	maps.Copy(overrides, plan.Settings)
	plan.Settings = overrides
	_, err := settings.Values{}.WithOverrides(overrides)
	if err = errors.Join(err, plan.Validate()); err != nil {
		return err
	}
	members := map[string]string{}
	for index, address := range plan.Addresses {
		members[getCoordinatorName(index)] = address
	}
	authority, err := clustersetup.NewAuthority(members, plan.ShardCount, plan.ReplicaCount)
	if err != nil {
		return err
	}
	var bundles []clustersetup.Bundle
	for _, role := range []pki.Role{pki.RoleAdmin, pki.RoleWorker, pki.RoleGateway} {
		bundles = append(bundles, clustersetup.Bundle{Role: role, Name: string(role)})
	}
	for index, address := range plan.Addresses {
		if _, port, _ := net.SplitHostPort(address); plan.ListenHost != "" {
			address = net.JoinHostPort(plan.ListenHost, port)
		}
		metricsAddress, err := getMetricsAddress(address)
		if err != nil {
			return err
		}
		bundles = append(
			bundles,
			clustersetup.Bundle{
				Role:          pki.RoleCoordinator,
				Name:          getCoordinatorName(index),
				Listen:        address,
				MetricsListen: metricsAddress,
			},
		)
	}
	if err := clustersetup.CreateEmptyDirectory(directory); err != nil {
		return err
	}
	for _, bundle := range bundles {
		err = errors.Join(err, authority.WriteBundle(filepath.Join(directory, bundle.Name), bundle))
	}
	return errors.Join(err, authority.Save(directory), tomlfile.Save(filepath.Join(directory, planFileName), plan))
}

// OpenDeployment reads the result of Prepare.
func OpenDeployment(directory string) (*Deployment, error) {
	deployment := &Deployment{Directory: directory}
	if err := tomlfile.Load(filepath.Join(directory, planFileName), &deployment.Plan); err != nil {
		return nil, err
	}
	authority, err := clustersetup.LoadAuthority(directory)
	if err != nil {
		return nil, err
	}
	masterKey, err := masterkey.ParseKey(authority.MasterKey)
	if err != nil {
		return nil, err
	}
	deployment.authority = authority
	deployment.Dataset = dataset.Dataset{
		Shape:      deployment.Shape,
		ShardCount: authority.ShardCount,
		MasterKey:  masterKey,
		StartTime:  authority.StartTime,
	}
	return deployment, deployment.Validate()
}

func (deployment *Deployment) getConfigPath(name string) string {
	return filepath.Join(deployment.Directory, name, clustersetup.ConfigFileName)
}

func (deployment *Deployment) getDataDirectory(name string) string {
	return filepath.Join(deployment.Directory, name, clustersetup.DataDirectoryName)
}

func (deployment *Deployment) checkCoordinatorIndex(index int) error {
	if index < 0 || index >= len(deployment.Addresses) {
		return fmt.Errorf("coordinator index is %d, expected 0 to %d", index, len(deployment.Addresses)-1)
	}
	return nil
}

// LoadCoordinator restores the replicas of the coordinator with index from generated dumps.
func (deployment *Deployment) LoadCoordinator(ctx context.Context, index int) error {
	if err := deployment.checkCoordinatorIndex(index); err != nil {
		return err
	}
	name := getCoordinatorName(index)
	if err := os.MkdirAll(deployment.getDataDirectory(name), 0o700); err != nil {
		return err
	}
	return replication.Restore(ctx, deployment.getDataDirectory(name), name, replication.RestoreConfig{
		BootstrapConfig: deployment.authority.GetBootstrapConfig(),
		OpenDump:        dataset.NewDumper(deployment.Dataset, deployment.Settings).OpenDump,
	})
}

// newRouter returns a router with the certificate of role, or a customer's for "".
func (deployment *Deployment) newRouter(role pki.Role) (*router.Router, error) {
	connection := config.Connection{
		Coordinators: slices.Clone(deployment.Addresses),
		AuthorityPEM: []byte(deployment.authority.CertificatePEM),
	}
	if role != "" {
		encoded, err := os.ReadFile(filepath.Join(deployment.Directory, string(role), clustersetup.CertificateFileName))
		if err != nil {
			return nil, err
		}
		certificate, err := pki.KeyPair{CertificatePEM: encoded, KeyPEM: encoded}.Parse()
		if err != nil {
			return nil, err
		}
		connection.Certificate = &certificate
	}
	return connection.NewRouter()
}
