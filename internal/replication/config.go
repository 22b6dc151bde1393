package replication

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/replication/consensus"
	"github.com/nimbara/nimbara/internal/replication/kv"
)

const (
	// DefaultShardCount is the shard count of a cluster that does not choose one. At 900
	// million segments a shard has 7 million, which one core scans in about 10 s.
	DefaultShardCount = 128
	// DefaultCacheSize is sized for the index and filter blocks of 90 million
	// segments; rows come from the page cache. The cache is Go heap, and a larger one
	// slows scans; see journal/metadata-replication.md.
	DefaultCacheSize = 512 << 20
	// MaxShardCount bounds the per-tick work of a host.
	MaxShardCount = 1024
	// MaxCommandSize is the largest command that Propose accepts, in bytes.
	MaxCommandSize = 16 << 20
	// MaxMessageSize bounds a gRPC message of the replication service, in bytes. The
	// server must be created with grpc.MaxRecvMsgSize of at least this.
	MaxMessageSize = 32 << 20
)

// CheckCommandSize returns an error if command exceeds MaxCommandSize.
func CheckCommandSize(command []byte) error {
	if len(command) > MaxCommandSize {
		return fmt.Errorf("command has %d bytes, the limit is %d", len(command), MaxCommandSize)
	}
	return nil
}

// Member is one coordinator.
type Member struct {
	Name string `json:"name"`
	// Address is the host and port of the coordinator's gRPC server.
	Address string `json:"address"`
}

// BootstrapConfig describes a new cluster. Every founding member's directory must
// be bootstrapped with identical values.
type BootstrapConfig struct {
	Members []Member
	// Zones is keyed by member name. It is empty, or has every member.
	Zones      map[string]string
	ShardCount int
	// ReplicaCount is the number of voters per group. A cluster with fewer members
	// has one voter per member.
	ReplicaCount int
	// StartTime is the initial replicated time of every group.
	StartTime clustertime.Time
	// FeatureVersion is the initial feature version of every group. Zero means 1.
	FeatureVersion uint32
}

// Config configures a Host.
type Config struct {
	// Directory holds the log and the state. If it was not bootstrapped, the host
	// starts without replicas and receives them from the other members.
	Directory string
	// Name is this coordinator's member name.
	Name string
	// Members are the coordinators to contact. The replicated member list adds to
	// them; for a name in both, the address given here is used unless the operator
	// has replaced that member.
	Members    []Member
	ShardCount int
	// TLS is the client configuration for connections to other coordinators.
	TLS *tls.Config
	// DialOptions override the defaults of those connections.
	DialOptions []grpc.DialOption
	// GetPeerConnection, if it is not nil, lets the host take cuts for a backup. name may be Name.
	GetPeerConnection func(ctx context.Context, name string) (grpc.ClientConnInterface, error)
	// IsRevoked, if it is not nil, reports a coordinator that may not become a member.
	IsRevoked func(name string) bool
	// GetReplacementTimeout, if it is not nil, returns the argument of consensus.Node.SetReplacementTimeout.
	// It must not block.
	GetReplacementTimeout func() time.Duration
	// NewStateMachine is called once per group by Open, also for groups without a
	// local replica. Such a state machine is loaded from an empty store.
	NewStateMachine func(ids.GroupID) StateMachine
	Logger          *slog.Logger
	// ShardIndex, if it is not nil, speeds up ReadShards. Open builds it if it is not stored.
	ShardIndex *kv.Index
	// CacheSize is the size of the block cache in bytes; 0 selects DefaultCacheSize.
	CacheSize int64
	// RetainedLogBytes bounds the log that all groups keep for lagging replicas; 0 selects retainedLogBytes.
	RetainedLogBytes int
	// ChangeBufferBytes bounds the changed rows that are kept for backups; 0 selects changeBufferBytes.
	ChangeBufferBytes int
	// FeatureVersion is the highest feature version that the state machines
	// implement; 0 means feature.Minimum. A group adopts it once every member supports it.
	FeatureVersion uint32
}

func (config Config) validate() error {
	if config.Directory == "" || config.Name == "" || config.TLS == nil || config.NewStateMachine == nil {
		return errors.New("replication needs a directory, a name, a TLS configuration and a state machine factory")
	}
	return errors.Join(checkShardCount(config.ShardCount), checkMembers(config.Members))
}

func (config BootstrapConfig) validate() error {
	if config.ReplicaCount < 1 {
		return fmt.Errorf("replica count is %d, expected at least 1", config.ReplicaCount)
	}
	return errors.Join(checkShardCount(config.ShardCount), checkMembers(config.Members), config.CheckZones())
}

func checkShardCount(shardCount int) error {
	if shardCount < 1 || shardCount > MaxShardCount {
		return fmt.Errorf("shard count is %d, expected 1 to %d", shardCount, MaxShardCount)
	}
	return nil
}

var memberNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// maxAddressSize holds a DNS name and a port.
const maxAddressSize = 260

func checkMembers(members []Member) error {
	if len(members) > consensus.MaxMemberCount {
		return fmt.Errorf("there are %d coordinators, the limit is %d", len(members), consensus.MaxMemberCount)
	}
	for index, member := range members {
		if !memberNamePattern.MatchString(member.Name) {
			return fmt.Errorf("coordinator name %q does not match %s", member.Name, memberNamePattern)
		}
		host, port, err := net.SplitHostPort(member.Address)
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil || host == "" || len(member.Address) > maxAddressSize {
			return fmt.Errorf("address %q of coordinator %q is not of the form HOST:PORT", member.Address, member.Name)
		}
		for _, other := range members[:index] {
			if other.Name == member.Name || other.Address == member.Address {
				return fmt.Errorf("coordinators %q at %s and %q at %s share a name or an address",
					other.Name, other.Address, member.Name, member.Address)
			}
		}
	}
	return nil
}

// ListMembers converts a map of names to addresses to a list ordered by name.
func ListMembers(addresses map[string]string) []Member {
	var members []Member
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		members = append(members, Member{Name: name, Address: addresses[name]})
	}
	return members
}
