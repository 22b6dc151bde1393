package transfer

import "time"

// maxLatencySample ends the measurement of a transfer that is still running, so that an overload is not reported late.
const maxLatencySample = time.Second

// measureLatency passes the time until stop, or maxLatencySample, to SchedulerConfig.RecordCustomerLatency.
func (scheduler *Scheduler) measureLatency(direction direction, pieceLength int) (stop func()) {
	record := scheduler.config.RecordCustomerLatency
	if record == nil {
		return func() {}
	}
	isWrite := direction == directionWrite
	startedAt := time.Now()
	timer := time.AfterFunc(maxLatencySample, func() { record(isWrite, pieceLength, maxLatencySample) })
	return func() {
		if timer.Stop() {
			record(isWrite, pieceLength, time.Since(startedAt))
		}
	}
}
