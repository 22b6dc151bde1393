// Package testbed provides the temporary cluster that a lab command runs on.
package testbed

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/links"
	"github.com/nimbara/nimbara/internal/lab/measure"
	"github.com/nimbara/nimbara/internal/lab/s3client"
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
	Settings map[string]string
	Links    links.Config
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
}

// Run starts a cluster, calls use, and then stops the cluster and removes its directory.
func Run(ctx context.Context, options Options, use func(*Testbed) error) (err error) {
	directory, err := os.MkdirTemp(options.ParentDirectory, "nimbara-lab-")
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
		Settings:  options.Settings,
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

// BypassLinks lifts the limits of the links, for work that is not measured, until restore is called.
func (bed *Testbed) BypassLinks() (restore func()) {
	bed.Links.SetBypassed(true)
	return func() { bed.Links.SetBypassed(false) }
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
