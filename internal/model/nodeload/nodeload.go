// Package nodeload estimates what transfers cost the storage nodes, so that the load of repair can be compared with that
// of customers. The estimates are the CPU times of journal/small-put-cost.md. Only their ratios matter.
package nodeload

import "time"

// ReportInterval is the period of the gateways' and workers' reports, and of the control of the background rate.
const ReportInterval = 250 * time.Millisecond

// Cores is a cost per time.
type Cores float64

// Direction is that of a call.
type Direction uint8

const (
	// Read is a get call.
	Read Direction = iota
	// Write is a put call, which includes a sync.
	Write
	// DirectionCount is the number of directions.
	DirectionCount
)

const byteCost = time.Nanosecond

var (
	callCosts = [DirectionCount]time.Duration{Read: 150 * time.Microsecond, Write: 450 * time.Microsecond}
	// A further piece of a put takes 9 µs, but large puts delay customers about three times as much as their CPU time
	// predicts (journal/background-rate.md).
	pieceCosts = [DirectionCount]time.Duration{Read: 7 * time.Microsecond, Write: 22 * time.Microsecond}
)

// GetCallCost returns the cost of one call with pieceCount pieces or ranges, which have byteCount bytes in all.
func GetCallCost(direction Direction, pieceCount int, byteCount int64) time.Duration {
	return callCosts[direction] + time.Duration(pieceCount)*pieceCosts[direction] + time.Duration(byteCount)*byteCost
}

// GetLoad returns the load of calls that cost as much during interval.
func GetLoad(cost, interval time.Duration) Cores { return Cores(cost.Seconds() / interval.Seconds()) }

// GetCost is the inverse of GetLoad.
func (load Cores) GetCost(interval time.Duration) time.Duration {
	return time.Duration(float64(load) * float64(interval))
}
