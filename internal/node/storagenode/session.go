package storagenode

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/auth/order"
	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/incarnation"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/proto/nodepb"
)

const (
	// defaultOfflineTimeout applies until a coordinator has replied.
	defaultOfflineTimeout     = 30 * time.Second
	defaultFilterPollInterval = time.Hour
	// minInterval keeps a wrong reply from causing a busy loop.
	minInterval = 50 * time.Millisecond
)

type orderKey struct {
	Version uint16    `json:"version"`
	Key     order.Key `json:"key"`
}

// session is the last heartbeat reply. It is immutable. Its exported fields are
// saved, so that a node that restarts while no coordinator is reachable still serves.
type session struct {
	// OrderKeys starts with the current key. It is empty until the first reply.
	OrderKeys            []orderKey    `json:"order_keys"`
	CoordinatorAddresses []string      `json:"coordinator_addresses"`
	OfflineTimeout       time.Duration `json:"offline_timeout_nanos"`
	// ControlTime is the control group's time at receivedAt. A saved value is too
	// early, which accepts some expired orders but refuses no valid one.
	ControlTime clustertime.Time `json:"control_time"`
	// WallUnixNanos is the last time of the coordinators' wall clocks that certificateClock accepted, or 0.
	WallUnixNanos int64 `json:"wall_unix_nanos,omitempty"`
	// Incarnation is the highest cluster incarnation that the node has seen.
	Incarnation ids.Incarnation `json:"incarnation,omitempty"`
	// FleetSize and FleetChangeCount are the last that a cluster has announced. The unlock of a restored one needs them.
	FleetSize        uint32 `json:"fleet_size,omitempty"`
	FleetChangeCount uint32 `json:"fleet_change_count,omitempty"`
	// FleetChangeIncarnation is the Incarnation in which FleetChangeCount was announced.
	FleetChangeIncarnation ids.Incarnation `json:"fleet_change_incarnation,omitempty"`
	// ReplacedTokenDigest identifies the join token whose addresses CoordinatorAddresses has replaced.
	ReplacedTokenDigest string `json:"replaced_token_digest,omitempty"`
	// RejoinTicket admits the node again if a restore or an override loses its join.
	RejoinTicket []byte `json:"rejoin_ticket,omitempty"`
	// NoticeKey authenticates address notices, whatever order keys the node has missed. It may be empty.
	NoticeKey []byte `json:"notice_key,omitempty"`
	// SuccessorAuthorities has the DER certificate of each certificate authority after the cluster's first.
	SuccessorAuthorities [][]byte `json:"successor_authorities,omitempty"`

	// receivedAt is used only for its monotonic reading.
	receivedAt         time.Time
	heartbeatInterval  time.Duration
	filterGeneration   uint64
	filterPollInterval time.Duration
}

// loadSession returns the saved session. Without a usable file it returns a session
// without keys, and an error unless the file is merely absent.
func loadSession(path string) (*session, error) {
	var saved session
	err := readJSONFile(path, &saved)
	if err != nil || saved.OfflineTimeout < minInterval {
		saved = session{OfflineTimeout: defaultOfflineTimeout}
	}
	saved.receivedAt = time.Now()
	// The timeout may have been lowered since the save.
	saved.heartbeatInterval = min(saved.OfflineTimeout, defaultOfflineTimeout) / 3
	saved.filterPollInterval = defaultFilterPollInterval
	return &saved, err
}

// applyReply returns the session that follows from reply.
func (s *session) applyReply(reply *nodepb.HeartbeatResponse) (*session, error) {
	next := &session{
		CoordinatorAddresses: s.CoordinatorAddresses,
		ReplacedTokenDigest:  s.ReplacedTokenDigest,
		RejoinTicket:         s.RejoinTicket,
		NoticeKey:            s.NoticeKey,
		FleetSize:            cmp.Or(reply.GetFleetSize(), s.FleetSize),
		OfflineTimeout:       selectInterval(reply.GetOfflineTimeoutNanos(), defaultOfflineTimeout),
		ControlTime:          clustertime.Time(reply.GetControlTime()),
		receivedAt:           time.Now(),
		filterGeneration:     reply.GetFilterGeneration(),
		filterPollInterval:   selectInterval(reply.GetFilterPollIntervalNanos(), defaultFilterPollInterval),
	}
	next.heartbeatInterval = selectInterval(reply.GetHeartbeatIntervalNanos(), next.OfflineTimeout/3)
	// Within an incarnation the count never falls, although a coordinator's replica may lag.
	next.FleetChangeCount, next.FleetChangeIncarnation = s.FleetChangeCount, s.FleetChangeIncarnation
	if count := reply.GetFleetChangeCount(); count > s.FleetChangeCount || (count != 0 && s.FleetChangeIncarnation != s.Incarnation) {
		next.FleetChangeCount, next.FleetChangeIncarnation = count, s.Incarnation
	}
	if addresses := reply.GetCoordinatorAddresses(); len(addresses) > 0 {
		next.CoordinatorAddresses = slices.Sorted(slices.Values(addresses))
	}
	if ticket := reply.GetRejoinTicket(); len(ticket) > 0 {
		next.RejoinTicket = ticket
	}
	if key := reply.GetNoticeKey(); len(key) > 0 {
		next.NoticeKey = key
	}
	for _, key := range reply.GetOrderKeys() {
		if len(key.GetKey()) != len(order.Key{}) || key.GetVersion() > math.MaxUint16 {
			return nil, fmt.Errorf("order key version %d has %d bytes, expected a 16-bit version and %d bytes",
				key.GetVersion(), len(key.GetKey()), len(order.Key{}))
		}
		next.OrderKeys = append(
			next.OrderKeys, orderKey{Version: uint16(key.GetVersion()), Key: order.Key(key.GetKey())},
		)
	}
	if len(next.OrderKeys) == 0 {
		return nil, errors.New("heartbeat reply has no order key")
	}
	return next, nil
}

func selectInterval(nanos int64, defaultInterval time.Duration) time.Duration {
	if nanos <= 0 {
		return defaultInterval
	}
	return max(time.Duration(nanos), minInterval)
}

// hasSameSettings compares the saved fields other than the values of the times.
func (s *session) hasSameSettings(other *session) bool {
	return slices.Equal(s.OrderKeys, other.OrderKeys) && s.OfflineTimeout == other.OfflineTimeout &&
		slices.Equal(s.CoordinatorAddresses, other.CoordinatorAddresses) && s.Incarnation == other.Incarnation &&
		s.ReplacedTokenDigest == other.ReplacedTokenDigest && slices.Equal(s.RejoinTicket, other.RejoinTicket) &&
		slices.Equal(s.NoticeKey, other.NoticeKey) && (s.WallUnixNanos == 0) == (other.WallUnixNanos == 0) &&
		s.FleetSize == other.FleetSize && s.FleetChangeCount == other.FleetChangeCount &&
		s.FleetChangeIncarnation == other.FleetChangeIncarnation && len(s.SuccessorAuthorities) == len(other.SuccessorAuthorities)
}

func (s *session) isSignedWithNoticeKey(request *order.Order) bool {
	return len(s.NoticeKey) == len(order.Key{}) &&
		(*order.Key)(s.NoticeKey).CheckOrder(request, order.ActionPut, s.getControlTime()) == nil
}

// checkOrder returns StatusOK for a valid order.
func (s *session) checkOrder(request *order.Order, action order.Action) piecerpc.Status {
	key, status := s.findKey(request.KeyVersion)
	if key == nil {
		return status
	}
	if stated, isProbe := incarnation.ParseProbePiece(request.Piece); isProbe && stated < s.Incarnation {
		return piecerpc.StatusInvalidOrder
	}
	return classifyOrderError(key.CheckOrder(request, action, s.getControlTime()))
}

// findKey returns the key of version, or nil and the status of an order that names it.
func (s *session) findKey(version uint16) (*order.Key, piecerpc.Status) {
	index := slices.IndexFunc(s.OrderKeys, func(key orderKey) bool { return key.Version == version })
	if index >= 0 {
		return &s.OrderKeys[index].Key, piecerpc.StatusOK
	}
	// The next heartbeat may bring the key, so the order is not known to be invalid.
	if len(s.OrderKeys) == 0 || int16(version-s.OrderKeys[0].Version) > 0 {
		return nil, piecerpc.StatusUnavailable
	}
	return nil, piecerpc.StatusInvalidOrder
}

func (s *session) getControlTime() clustertime.Time {
	return s.ControlTime.Add(time.Since(s.receivedAt))
}

func classifyOrderError(err error) piecerpc.Status {
	switch {
	case err == nil:
		return piecerpc.StatusOK
	case errors.Is(err, order.ErrExpired):
		return piecerpc.StatusExpiredOrder
	default:
		return piecerpc.StatusInvalidOrder
	}
}

// readJSONFile leaves target unchanged if the file does not exist.
func readJSONFile(path string, target any) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(content, target)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func writeJSONFile(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, content)
}
