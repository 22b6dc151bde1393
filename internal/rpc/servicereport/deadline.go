package servicereport

import "time"

// ReadDeadline holds the settings service.response_timeout and service.minimum_rate.
type ReadDeadline struct {
	ResponseTimeout time.Duration
	// MinimumBytesPerSecond is positive.
	MinimumBytesPerSecond int64
}

// GetTimeout returns the time within which a node must deliver byteCount bytes.
func (deadline *ReadDeadline) GetTimeout(byteCount int) time.Duration {
	return deadline.ResponseTimeout + time.Duration(int64(byteCount)*int64(time.Second)/deadline.MinimumBytesPerSecond)
}

// SetReadDeadline stores the settings that the control leader has sent.
func (recorder *Recorder) SetReadDeadline(deadline ReadDeadline) { recorder.deadline.Store(&deadline) }

// GetReadDeadline returns nil before the first SetReadDeadline.
func (recorder *Recorder) GetReadDeadline() *ReadDeadline { return recorder.deadline.Load() }
