// Package clustersetup creates the secrets of a cluster and, from them, the
// directory of configuration and credentials that each process needs.
package clustersetup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/tomlfile"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/config"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication"
)

// AuthorityFileName is the file that holds an Authority.
const AuthorityFileName = "cluster-secrets.toml"

// The default number of voters per group in a small and in a large cluster. A cluster with fewer
// members has one voter per member, and more as members are added.
const (
	minReplicaCount = 3
	maxReplicaCount = 5
)

// Authority holds everything from which credentials are issued.
type Authority struct {
	ShardCount   int `toml:"shard_count"`
	ReplicaCount int `toml:"replica_count"`
	// Incarnation is that of the restore that wrote this file.
	Incarnation ids.Incarnation `toml:"incarnation,omitempty"`
	// StartTime is the initial replicated time.
	StartTime      clustertime.Time  `toml:"start_time"`
	MasterKey      string            `toml:"master_key" comment:"No object can be decrypted without this key. Keep a copy offline."`
	CertificatePEM string            `toml:"authority_certificate,multiline"`
	KeyPEM         string            `toml:"authority_key,multiline"`
	Members        map[string]string `toml:"members" comment:"Name and HOST:PORT of each coordinator."`
	// Rotations follows the three secrets above, which are generation 0.
	Rotations []Rotation `toml:"rotations,omitempty" comment:"Later generations. Earlier backups and old nodes need the earlier ones."`

	// zones is not stored, because only the founders need it. The cluster has the current zones.
	zones map[string]string
}

// NewAuthority generates the secrets of a cluster of members, which maps
// coordinator names to addresses. A replicaCount of 0 selects the default.
func NewAuthority(members map[string]string, shardCount, replicaCount int) (*Authority, error) {
	if len(members) == 0 {
		return nil, errors.New("the cluster has no coordinator")
	}
	if shardCount < 1 || shardCount > replication.MaxShardCount {
		return nil, fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, replication.MaxShardCount)
	}
	if replicaCount == 0 {
		replicaCount = minReplicaCount
		if len(members) >= maxReplicaCount {
			replicaCount = maxReplicaCount
		}
	}
	if replicaCount < 1 || replicaCount%2 == 0 {
		return nil, fmt.Errorf("replica count is %d, expected an odd positive number", replicaCount)
	}
	now := time.Now()
	pair, err := pki.NewAuthority(now)
	if err != nil {
		return nil, err
	}
	authority := &Authority{
		ShardCount:     shardCount,
		ReplicaCount:   replicaCount,
		StartTime:      clustertime.Time(now.UnixNano()),
		MasterKey:      generateMasterKey(),
		CertificatePEM: string(pair.CertificatePEM),
		KeyPEM:         string(pair.KeyPEM),
		Members:        map[string]string{},
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if err := authority.SetMember(name, members[name]); err != nil {
			return nil, err
		}
	}
	return authority, nil
}

// LoadAuthority reads the Authority in directory.
func LoadAuthority(directory string) (*Authority, error) {
	authority := &Authority{}
	path := filepath.Join(directory, AuthorityFileName)
	if err := tomlfile.Load(path, authority); err != nil {
		return nil, err
	}
	if err := authority.checkFields(); err != nil {
		return nil, fmt.Errorf("%s is incomplete or damaged: %w", path, err)
	}
	return authority, nil
}

func (authority *Authority) checkFields() error {
	if len(authority.Members) == 0 || authority.ShardCount < 1 || authority.ReplicaCount < 1 {
		return errors.New("members, shard_count or replica_count is missing")
	}
	for _, name := range slices.Sorted(maps.Keys(authority.Members)) {
		if err := authority.SetMember(name, authority.Members[name]); err != nil {
			return err
		}
	}
	return authority.checkGenerations()
}

// GetKeyPair returns the certificate authority of generation 0.
func (authority *Authority) GetKeyPair() pki.KeyPair {
	return pki.KeyPair{CertificatePEM: []byte(authority.CertificatePEM), KeyPEM: []byte(authority.KeyPEM)}
}

// Save writes the Authority to directory.
func (authority *Authority) Save(directory string) error {
	return tomlfile.Save(filepath.Join(directory, AuthorityFileName), authority)
}

// SetMember records the address of the coordinator name for later bundles.
func (authority *Authority) SetMember(name, address string) error {
	if err := pki.CheckIdentity(pki.RoleCoordinator, name); err != nil {
		return err
	}
	if config.CheckAddress(name, address) != nil || strings.HasPrefix(address, ":") {
		return fmt.Errorf("coordinator %s has the address %q, expected HOST:PORT", name, address)
	}
	for otherName, otherAddress := range authority.Members {
		if otherAddress == address && otherName != name {
			return fmt.Errorf("coordinators %s and %s have the same address %s", otherName, name, address)
		}
	}
	authority.Members[name] = address
	return nil
}

// GetBootstrapConfig returns the description of the founding cluster.
func (authority *Authority) GetBootstrapConfig() replication.BootstrapConfig {
	return replication.BootstrapConfig{
		FeatureVersion: feature.Latest,
		Members:        replication.ListMembers(authority.Members), ShardCount: authority.ShardCount,
		ReplicaCount: authority.ReplicaCount, StartTime: authority.StartTime, Zones: authority.zones,
	}
}

// CreateEmptyDirectory creates directory with mode 0700. It fails if directory has
// any entry, so that existing secrets and data are never overwritten.
func CreateEmptyDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err == nil && len(entries) > 0 {
		err = fmt.Errorf("directory %s contains %q, expected an empty or new directory", directory, entries[0].Name())
	}
	return err
}
