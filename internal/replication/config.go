package replication

import (
	"crypto/tls"
	"fmt"
	"log/slog"

	"github.com/nimbara/nimbara/internal/clustertime"
	"github.com/nimbara/nimbara/internal/ids"
)

const (
	// DefaultShardCount is the shard count of a cluster that does not choose one.
	DefaultShardCount = 16
	// MaxShardCount bounds the per-tick work of a host.
	MaxShardCount = 1024
	// MaxCommandSize is the largest command that Propose accepts, in bytes.
	MaxCommandSize = 16 << 20
	// MaxMessageSize is the largest gRPC message of the replication service, in
	// bytes. The server must be created with grpc.MaxRecvMsgSize of at least this.
	MaxMessageSize = 2 * MaxCommandSize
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
	Members    []Member
	ShardCount int
	// ReplicaCount is the number of voters per group. A cluster with fewer members
	// has one voter per member.
	ReplicaCount int
	// StartTime is the initial replicated time of every group.
	StartTime clustertime.Time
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
	// NewStateMachine is called once per group by Open, also for groups without a
	// local replica. Such a state machine is loaded from an empty store.
	NewStateMachine func(ids.GroupID) StateMachine
	Logger          *slog.Logger
	// CacheSize is the size of the block cache in bytes; 0 selects a default.
	CacheSize int64
}
