// Package router sends each request to the coordinator that leads its group, and
// retries it across leader changes and dead or frozen coordinators.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/hostdial"
	"github.com/nimbara/nimbara/internal/model/feature"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/proto/clusterpb"
	"github.com/nimbara/nimbara/proto/metadatapb"
)

const (
	// MaxMessageSize bounds a gRPC message between the cluster's own processes.
	MaxMessageSize = 64 << 20
	// FlowControlWindow is fixed, because gRPC's bandwidth estimation sends a ping
	// with nearly every response.
	FlowControlWindow = 4 << 20
	// KeepaliveInterval is the idle time after which a connection with calls in
	// progress is pinged, and the time that the answer may take.
	KeepaliveInterval = 10 * time.Second
	// tcpDialTimeout keeps TCP's backoff from delaying a connection after a partition. connectTimeout also
	// covers the round trips of TLS and HTTP/2.
	tcpDialTimeout = 5 * time.Second
	connectTimeout = 3 * tcpDialTimeout
)

// Config describes how to reach a cluster.
type Config struct {
	// Addresses lists at least one coordinator. The others are discovered.
	Addresses []string
	// ListAddresses, if set, provides further addresses before each topology poll.
	ListAddresses func() []string
	TLS           *tls.Config
	// DialOptions are added to those of NewDialOptions.
	DialOptions []grpc.DialOption
	// PausesPolls is for a customer, whose link may be slow. In other processes, slow polls show load.
	PausesPolls bool
}

// Router is safe for concurrent use.
type Router struct {
	seedAddresses []string
	listAddresses func() []string
	dialOptions   []grpc.DialOption
	// usesCallStream holds for a gateway, the only client that may open a call stream.
	usesCallStream bool
	pausesPolls    bool

	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	refreshRequests chan struct{}
	overloadRetries retryBudget
	hedges          retryBudget
	incarnations    incarnation.Tracker

	// mutex guards the fields below and the mutable fields of each endpoint.
	mutex sync.RWMutex
	// endpoints is keyed by address.
	endpoints map[string]*endpoint
	// listedAddresses is the last result of listAddresses.
	listedAddresses []string
	// members maps coordinator names to addresses.
	members map[string]string
	// hasCurrentMembers holds if members came from a current coordinator.
	hasCurrentMembers bool
	lastRefreshTime   time.Time
	// leaders is indexed by group ID, and empty before the first answer.
	leaders []*route
	// anyRoute serves CallAny.
	anyRoute *route
	// updated is closed and replaced after each topology poll.
	updated chan struct{}
	// pollError is the last failure of a topology poll.
	pollError error
	// routedIncarnation is the cluster incarnation from which members and the routes were learned.
	routedIncarnation ids.Incarnation
	// hasPolledAll is set once every known coordinator has answered or failed. Until then
	// no call is routed, because the first answer may come from a superseded incarnation.
	hasPolledAll bool
}

// coordinatorConnection is a *grpc.ClientConn, or a *callstream.Client around one.
type coordinatorConnection interface {
	grpc.ClientConnInterface
	io.Closer
}

// endpoint is the connection to one coordinator address.
type endpoint struct {
	address    string
	connection coordinatorConnection
	// rank orders the endpoints at random, which spreads CallAny across processes.
	rank      uint64
	isPolling bool
	wasPolled bool
	// unansweredSince is the start of the first poll after the last answer, or nil. It needs no mutex.
	unansweredSince atomic.Pointer[time.Time]
	// pollLatency is the duration of the last poll.
	pollLatency time.Duration
	// answeredName is the coordinator that answered the last poll, or empty.
	answeredName string
	// isCurrent holds if the last poll succeeded and the coordinator was current.
	isCurrent bool
	// isDemoted holds if the coordinator last reported that it is unfit to lead.
	isDemoted bool
	// groups is that of the last poll, or nil if it failed.
	groups  []*clusterpb.Leadership
	answers answerHistory
}

// route is one choice of endpoint. Its context is canceled when the choice is
// replaced, which moves the calls in progress to the new endpoint.
type route struct {
	endpoint *endpoint
	term     uint64
	ctx      context.Context
	cancel   context.CancelFunc
	// isStalled holds from reportStalledCall until the next answer.
	isStalled atomic.Bool
	// answerCount counts the calls that endpoint has answered on this route.
	answerCount atomic.Uint64
	// isFollower holds for the route of one attempt of CallRead.
	isFollower bool
}

// New returns a router. It connects on the first call.
func New(config Config) (*Router, error) {
	if len(config.Addresses) == 0 {
		return nil, errors.New("the coordinator address list is empty")
	}
	router := &Router{
		seedAddresses:   config.Addresses,
		listAddresses:   config.ListAddresses,
		usesCallStream:  pki.GetClientRole(config.TLS) == pki.RoleGateway,
		pausesPolls:     config.PausesPolls,
		refreshRequests: make(chan struct{}, 1),
		endpoints:       map[string]*endpoint{},
		updated:         make(chan struct{}),
	}
	router.dialOptions = slices.Concat(
		NewDialOptions(config.TLS), router.incarnations.NewDialOptions(), config.DialOptions,
	)
	router.ctx, router.cancel = context.WithCancel(context.Background())
	for _, address := range config.Addresses {
		if err := router.openEndpoint(address); err != nil {
			return nil, errors.Join(err, router.Close())
		}
	}
	router.goroutines.Go(router.runRefreshLoop)
	return router, nil
}

// NewDialOptions returns the options of a connection to a coordinator.
func NewDialOptions(config *tls.Config) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(credentials.NewTLS(config)),
		grpc.WithAuthority(config.ServerName),
		grpc.WithNoProxy(),
		grpc.WithUserAgent(feature.GetUserAgent()),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay:  50 * time.Millisecond,
				Multiplier: 1.6,
				Jitter:     0.2,
				MaxDelay:   time.Second,
			},
			MinConnectTimeout: connectTimeout,
		}),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, tcpDialTimeout)
			defer cancel()
			return hostdial.DialTCP(ctx, address)
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: KeepaliveInterval, Timeout: KeepaliveInterval}),
		grpc.WithStaticStreamWindowSize(FlowControlWindow),
		grpc.WithStaticConnWindowSize(FlowControlWindow),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageSize)),
	}
}

// GetIncarnation returns the highest cluster incarnation that the router has followed. No later
// call returns a reply from a lower one.
func (router *Router) GetIncarnation() ids.Incarnation { return router.incarnations.GetHighest() }

// Close ends the calls in progress and closes the connections.
func (router *Router) Close() error {
	router.mutex.Lock()
	router.cancel()
	router.mutex.Unlock()
	router.goroutines.Wait()

	router.mutex.Lock()
	defer router.mutex.Unlock()
	var err error
	for _, target := range router.endpoints {
		err = errors.Join(err, target.connection.Close())
	}
	clear(router.endpoints)
	return err
}

// openEndpoint requires mutex.
func (router *Router) openEndpoint(address string) error {
	if _, found := router.endpoints[address]; found {
		return nil
	}
	connection, err := router.newConnection(address)
	if err != nil {
		return fmt.Errorf("coordinator address %q: %w", address, err)
	}
	router.endpoints[address] = &endpoint{address: address, connection: connection, rank: rand.Uint64()}
	return nil
}

func (router *Router) newConnection(address string) (coordinatorConnection, error) {
	dial := func() (*grpc.ClientConn, error) {
		return grpc.NewClient("passthrough:///"+address, router.dialOptions...)
	}
	if router.usesCallStream {
		return callstream.NewClient(dial, metadatapb.Metadata_ServiceDesc.ServiceName)
	}
	return dial()
}
