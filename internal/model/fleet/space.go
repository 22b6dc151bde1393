package fleet

import "github.com/nimbara/nimbara/internal/model/settings"

// MaxNodeBytes bounds each figure of a Space, so that no report of a node causes an
// overflow.
const MaxNodeBytes = 1 << 50

// Space is a node's own report of its allocation. The zero value means no report.
type Space struct {
	FreeBytes int64
	// UsedBytes includes the trash.
	UsedBytes int64
}

// GetCapacity returns the size of the allocation in bytes.
func (space Space) GetCapacity() int64 { return space.FreeBytes + space.UsedBytes }

// Reserve is the part of every node's allocation that uploads leave to repair.
type Reserve struct {
	fraction         float64
	minimumFreeBytes int64
}

// NewReserve returns the reserve that values define.
func NewReserve(values settings.Values) Reserve {
	return Reserve{
		fraction:         settings.RepairSpaceReserve.Get(values),
		minimumFreeBytes: settings.NodeMinimumFreeSpace.Get(values),
	}
}

// GetRepairBytes returns the bytes that repair can still store in space.
func (reserve Reserve) GetRepairBytes(space Space) int64 {
	return max(space.FreeBytes-reserve.minimumFreeBytes, 0)
}

// GetReservedBytes returns the size of the reserve in space.
func (reserve Reserve) GetReservedBytes(space Space) int64 {
	return int64(reserve.fraction * float64(max(space.GetCapacity()-reserve.minimumFreeBytes, 0)))
}

// IsReached reports whether all of the free bytes of space are reserved for repair.
func (reserve Reserve) IsReached(space Space) bool {
	return reserve.GetRepairBytes(space) < reserve.GetReservedBytes(space)
}
