package piecerpc

import (
	"fmt"

	"github.com/nimbara/nimbara/internal/rpc/pacing"
)

// acknowledger connects the receiver of a connection to its sender, for the pacing of both directions. It belongs
// to the reading goroutine.
type acknowledger struct {
	sender    *sender
	markCount uint32
	// needsFlush is set while the sender has something that must leave before the reader next waits. So frames that
	// arrive together share one write, and only the last of them, which this process has delayed least, is acknowledged.
	needsFlush bool
}

// handleMark takes a frame that has just arrived completely.
func (acknowledger *acknowledger) handleMark(mode pacing.AckMode) {
	acknowledger.markCount++
	acknowledger.sender.setAck(acknowledger.markCount, pacing.ReadClock())
	acknowledger.needsFlush = acknowledger.needsFlush || mode == pacing.AckImmediate
}

func (acknowledger *acknowledger) handleAck(header frameHeader) error {
	paced := &acknowledger.sender.paced
	if paced.flow == nil {
		return fmt.Errorf("acknowledgment in %s: %w", unpacedProtocolName, ErrProtocol)
	}
	paced.link.lacksCustomers.Store(header.priority == Background)
	if !paced.flow.HandleAck(header.callID, pacing.Clock(header.size)) {
		return fmt.Errorf("acknowledgment of %d marks matches no unacknowledged one: %w", header.callID, ErrProtocol)
	}
	return nil
}

func (acknowledger *acknowledger) flushSender() {
	if acknowledger.needsFlush {
		acknowledger.needsFlush = false
		acknowledger.sender.flush()
	}
}

// setAck replaces any acknowledgment that has not been sent. The new one leaves with the next batch.
func (sender *sender) setAck(markCount uint32, receivedAt pacing.Clock) {
	sender.mutex.Lock()
	defer sender.mutex.Unlock()
	sender.ack = frameHeader{kind: frameAck, callID: markCount, size: int(receivedAt)}
}
