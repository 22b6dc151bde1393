// Package testbed provides the temporary cluster that a lab command runs on.
package testbed

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/disks"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/settings"
	"github.com/nimbara/nimbara/internal/operator/devcluster"
)

// Bucket exists in every Testbed.
const Bucket = "lab"

// Options configures Run.
type Options struct {
	// ParentDirectory selects the disk. The default is the temporary directory.
	ParentDirectory string
	// KeepDirectory leaves the data and the logs in place.
	KeepDirectory bool
	devcluster.Launch
	devcluster.Shape
	Hardware
	// UsesProductionSettings replaces the short intervals of a local cluster by the defaults.
	UsesProductionSettings bool
	Settings               map[string]string
	Links                  links.Config
	// Progress receives one line per step.
	Progress io.Writer
}

// Testbed is a running cluster with every kind of client.
type Testbed struct {
	*devcluster.Cluster
	*Session
	Client *client.Client
	// Gateways has one S3 client per gateway.
	Gateways []*s3client.Client
	CPU      *measure.CPUMeter
	// Links has no link unless Options.Links is enabled.
	Links *links.Emulator

	// diskState is nil without emulated disks.
	diskState *disks.State
}

// Run starts a cluster, calls use, and then stops the cluster and removes its directory.
func Run(ctx context.Context, options Options, use func(*Testbed) error) (err error) {
	if err := options.validateLimits(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(options.ParentDirectory, "nimbara-lab-")
	if err == nil {
		directory, err = filepath.Abs(directory)
	}
	if err != nil {
		return err
	}
	if !options.KeepDirectory {
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	bed := &Testbed{Session: newSession(options.Progress)}
	bed.Logf(
		"Starting %d nodes in %d regions, %d coordinators, %d worker(s) and %d gateway(s) in %s",
		options.NodeCount,
		options.RegionCount,
		options.CoordinatorCount,
		options.WorkerCount,
		options.GatewayCount,
		directory,
	)
	clusterOptions := devcluster.Options{
		Directory: filepath.Join(directory, "cluster"),
		Launch:    options.Launch,
		Shape:     options.Shape,
		Settings:  options.listSettings(),
	}
	clusterOptions.GetCommandLine = newNodeLauncher(options, directory)
	if options.HasHardDisks {
		if err := bed.openDiskState(directory); err != nil {
			return err
		}
		defer bed.diskState.Close()
	}
	bed.Links = links.New(options.Links)
	defer func() { err = errors.Join(err, bed.Links.Close()) }()
	if options.Links.IsEnabled() {
		clusterOptions.AddNodeProxy = bed.Links.AddLink
	}
	bed.Cluster, err = devcluster.Up(ctx, clusterOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bed.Down(), bed.Close()) }()
	bed.CPU = measure.NewCPUMeter(bed.Cluster)
	return bed.useClients(ctx, use)
}

// listSettings returns the overrides of the development values.
func (options Options) listSettings() map[string]string {
	overrides := map[string]string{}
	// The nodes share one private address, and repair is measured from the detection of a loss.
	retainedNames := []string{
		settings.NodeAllowPrivateAddresses.GetName(),
		settings.PlacementDistinctSubnets.GetName(),
		settings.RepairOfflineGrace.GetName(),
	}
	for _, definition := range settings.ListDefinitions() {
		isSupported := !options.NegotiatesVersion || feature.GetSettingVersion(definition.Name) <= feature.Minimum
		if options.UsesProductionSettings && isSupported && definition.Development != "" &&
			!slices.Contains(retainedNames, definition.Name) {
			overrides[definition.Name] = definition.Default
		}
	}
	maps.Copy(overrides, options.Settings)
	return overrides
}

// BypassLinks lifts the limits of the links and the disks, for work that is not measured, until restore is called.
func (bed *Testbed) BypassLinks() (restore func()) {
	bed.setBypassed(true)
	return func() { bed.setBypassed(false) }
}

func (bed *Testbed) setBypassed(isBypassed bool) {
	bed.Links.SetBypassed(isBypassed)
	if bed.diskState != nil {
		bed.diskState.SetEnabled(!isBypassed)
	}
}

func (bed *Testbed) useClients(ctx context.Context, use func(*Testbed) error) (err error) {
	if bed.Clients, err = bed.Connect(); err != nil {
		return err
	}
	defer bed.Clients.Close()
	if bed.Client, err = bed.NewClient(); err != nil {
		return err
	}
	defer bed.Client.Close()
	endpoints, err := bed.ListEndpoints()
	if err != nil {
		return err
	}
	for _, endpoint := range endpoints {
		gateway := s3client.New(endpoint, bed.GetCredentials().AccessKey, bed.GetCredentials().SecretKey)
		defer gateway.Close()
		bed.Gateways = append(bed.Gateways, gateway)
	}
	if err := bed.Gateways[0].CreateBucket(ctx, Bucket); err != nil {
		return err
	}
	return bed.watchFleet(ctx, func() error { return use(bed) })
}
