package storagenode

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nimbara/nimbara/internal/rpc/callstream"
	"github.com/nimbara/nimbara/proto/nodepb"
)

// meanConnectionLifetime spreads the nodes over a restarted or a new coordinator. It
// costs a fleet of 20,000 nodes 11 handshakes a second.
const meanConnectionLifetime = 30 * time.Minute

// coordinatorClient keeps a connection to the coordinator that last answered, until
// expiresAt. It is not safe for concurrent use.
type coordinatorClient struct {
	member     *member
	address    string
	connection *callstream.SerialClient
	expiresAt  time.Time
	// rejectingAddress has refused the node or its address in every reply since rejectedSince. It may be empty.
	rejectingAddress string
	rejectedSince    time.Time
}

// attemptPolicy has the timing of the attempts of one call.
type attemptPolicy struct {
	timeout time.Duration
	// A pending first attempt is joined by a second after firstHedgeDelay, and each later one by the next
	// after hedgeDelay. With 0, an attempt starts only once the previous one has failed.
	firstHedgeDelay, hedgeDelay time.Duration
}

// attempt is a call to one coordinator. It owns connection.
type attempt struct {
	address    string
	connection *callstream.SerialClient
	expiresAt  time.Time
	err        error
}

type connectionCall func(context.Context, *callstream.SerialClient) error

// callAny runs call on one coordinator after another, each with timeout, until one
// succeeds or refuses it. Otherwise it returns the last error.
func (client *coordinatorClient) callAny(
	ctx context.Context,
	current *session,
	timeout time.Duration,
	call func(context.Context, nodepb.NodeServiceClient) error,
) error {
	return client.runAttempts(ctx, current, attemptPolicy{timeout: timeout},
		func(ctx context.Context, connection *callstream.SerialClient) error {
			return call(ctx, nodepb.NewNodeServiceClient(connection))
		})
}

// runAttempts is callAny with hedging, so call may run concurrently. No call is running when it returns.
func (client *coordinatorClient) runAttempts(
	ctx context.Context, current *session, policy attemptPolicy, call connectionCall,
) (err error) {
	waiting := client.planAttempts(current)
	results := make(chan attempt, len(waiting))
	runningCount := 0
	attemptsContext, cancelAttempts := context.WithCancel(ctx)
	defer func() {
		cancelAttempts()
		for range runningCount {
			(<-results).closeConnection()
		}
	}()
	for hedgeDelay := policy.firstHedgeDelay; len(waiting)+runningCount > 0; hedgeDelay = policy.hedgeDelay {
		var hedgeDue <-chan time.Time
		if len(waiting) > 0 {
			started := waiting[0]
			waiting = waiting[1:]
			runningCount++
			go func() { results <- client.member.runAttempt(attemptsContext, started, policy.timeout, call) }()
			if hedgeDelay > 0 {
				hedgeDue = time.After(hedgeDelay)
			}
		}
		select {
		case <-hedgeDue:
		case result := <-results:
			runningCount--
			err = result.err
			if err == nil || isRefusal(err) || ctx.Err() != nil {
				client.address = result.address
				client.connection = result.connection
				client.expiresAt = result.expiresAt
				return err
			}
			result.closeConnection()
		}
	}
	return err
}

// recordVerdict takes whether the last reply refused the node or its address. After timeout, the next call tries the
// other coordinators first: only the one that receives a request dials the node, and its own route may be at fault.
func (client *coordinatorClient) recordVerdict(isRejected bool, timeout time.Duration) {
	switch {
	case !isRejected:
		client.rejectingAddress = ""
	case client.rejectingAddress != client.address:
		client.rejectingAddress = client.address
		client.rejectedSince = time.Now()
	case time.Since(client.rejectedSince) > timeout:
		client.rejectedSince = time.Now()
		client.closeConnection()
	}
}

// planAttempts lists each coordinator once. It moves an unexpired connection into the first attempt.
func (client *coordinatorClient) planAttempts(current *session) (attempts []attempt) {
	addresses := client.member.listCoordinators(current)
	index := slices.Index(addresses, client.address)
	switch {
	case client.connection == nil:
		if index >= 0 && client.address == client.rejectingAddress {
			// In a fixed order, the node returns to no coordinator before it has tried all.
			slices.Sort(addresses)
			nextIndex := slices.Index(addresses, client.address) + 1
			addresses = slices.Concat(addresses[nextIndex:], addresses[:nextIndex])
		}
	case time.Now().After(client.expiresAt):
		client.closeConnection()
		// The expired coordinator is second at the latest, because it may be the only one that this node can reach.
		if index > 1 {
			addresses[1], addresses[index] = addresses[index], addresses[1]
		}
	default:
		attempts = append(attempts, attempt{address: client.address, connection: client.connection, expiresAt: client.expiresAt})
		client.connection = nil
		if index >= 0 {
			addresses = slices.Delete(addresses, index, index+1)
		}
	}
	for _, address := range addresses {
		attempts = append(attempts, attempt{address: address})
	}
	return attempts
}

// runAttempt returns planned with its connection and its error.
func (m *member) runAttempt(ctx context.Context, planned attempt, timeout time.Duration, call connectionCall) attempt {
	if planned.connection == nil {
		planned.expiresAt = time.Now().Add(meanConnectionLifetime/2 + rand.N(meanConnectionLifetime))
		planned.connection, planned.err = m.dialCoordinator(planned.address)
		if planned.err != nil {
			return planned
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := call(ctx, planned.connection); err != nil {
		planned.err = &coordinatorError{address: planned.address, cause: err}
	}
	return planned
}

func (finished attempt) closeConnection() {
	if finished.connection != nil {
		_ = finished.connection.Close() // It fails only for a closed connection.
	}
}

func (client *coordinatorClient) closeConnection() {
	if client.connection != nil {
		_ = client.connection.Close() // It fails only for a closed connection.
		client.connection = nil
	}
}

// callOnce is callAny on a temporary connection.
func (m *member) callOnce(
	ctx context.Context,
	current *session,
	timeout time.Duration,
	call func(context.Context, nodepb.NodeServiceClient) error,
) error {
	client := coordinatorClient{member: m}
	defer client.closeConnection()
	return client.callAny(ctx, current, timeout, call)
}

// callHedged is callOnce for a command of the node's owner. An attempt does not wait for the timeouts of the earlier ones,
// so call must be idempotent.
func callHedged[Response any](
	ctx context.Context, m *member, current *session, timeout time.Duration,
	call func(context.Context, nodepb.NodeServiceClient) (*Response, error),
) (*Response, error) {
	client := coordinatorClient{member: m}
	defer client.closeConnection()
	var reply atomic.Pointer[Response]
	policy := attemptPolicy{timeout: timeout, firstHedgeDelay: time.Second, hedgeDelay: 250 * time.Millisecond}
	err := client.runAttempts(ctx, current, policy, func(ctx context.Context, connection *callstream.SerialClient) error {
		response, err := call(ctx, nodepb.NewNodeServiceClient(connection))
		if err == nil {
			reply.Store(response)
		}
		return err
	})
	return reply.Load(), err
}

// isRefusal reports whether err is a coordinator's decision about this node.
func isRefusal(err error) bool {
	switch status.Code(err) {
	case codes.NotFound, codes.AlreadyExists, codes.FailedPrecondition, codes.PermissionDenied,
		codes.InvalidArgument, codes.OutOfRange:
		return true
	default:
		return false
	}
}

// coordinatorError presents a gRPC error to the node's owner.
type coordinatorError struct {
	address string
	cause   error
}

func (e *coordinatorError) Error() string {
	return fmt.Sprintf("coordinator %s: %s", e.address, status.Convert(e.cause).Message())
}

func (e *coordinatorError) Unwrap() error { return e.cause }
